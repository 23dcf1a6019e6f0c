# Audit the faster paths against Prometheus, and read every changed test

**Problem, and how we knew.** Since `cc5c3ae`, shared rows, cell files, strips, the index, flushes, replies and idle query nodes have changed. The fault checker barely reaches those paths, and their authors also edited tests.

**Choice.** An auditor (a model that had written none of the changes) repeated [179](179-audit-with-a-second-judge.md) with a client made for those paths. Every node was its own process, on four cores of one busy machine.
No acknowledged sample was lost, and those paths gave no wrong answer. **Reading the tests found one wrong answer, of HA pairs, which is open.** No run was repeated.

## The runs

A client outside this repository recorded each request, with its status and a hash of its reply. It judged each answer on arrival against Prometheus's engine over the samples that it had sent, leaving out steps that a sample not yet due could touch.
Values had to agree to 1e-9, and raw samples to the bit. In each mixed run, the judge caught a forged error of 1e-8.

| Run and seed | Build | Faults | Answers | Result |
| --- | --- | --- | --- | --- |
| Mixed, 250011 | `cb74ea8`, tiny, 6 stores | 8 | 19,545 | Held |
| Mixed, 250012 | `cb74ea8`, 15 stores | 11 | 20,260 | Held |
| Churn, 250013 | `cb74ea8`, tiny, 3 stores | 18 | 2,600 | Held |
| Mixed, 250014 | `6e318dd`, 6 stores, AVX-512 off | 6 | 29,716 | Held |
| Mixed, 250015 | `f6e7a51`, 18 stores | 10 | 18,916 | Held |
| `fanout-lab faults`: `medley` with a herd, 250001; `histories`, 250002 | `cb74ea8`, tiny | | 20,197 | Held |
| The same: `subtle-medley`, 250003; `ha-handover` and `returning-zone`, 250004 | `f6e7a51`, tiny | | 31,553 | Held |

A mixed run has 96 series of up to six days, with resets, fractions, jitter, gaps, stale markers and NaN. Samples arrive on time, late and by backfill, while zones are paused and killed and a query node is killed. At the end all nodes are killed, and every sample is read back.
The churn run writes 9.3 million samples of 41,400 series that start, end and return, and kills one store or all about every 6 s. The checker ran with `--series 300 --rate 30`.

| Promises | What the client checked |
| --- | --- |
| P1, P8 | 88 million points. Crowds with different filters, lists of values, groupings, pans and zooms, with at least 4,189 fragments from shared rows. Rates and gauges at steps of 15 s to 1 h, and instant windows of up to 7 days, on stores with cell files |
| P1, P24 | The spelling of every float, with random bits, subnormals and powers of ten among them. Go's gzip inflated 81,281 replies, 133 of them to over 1 MiB |
| P9 | 7,116 look-ups of series and values, by regular expressions with escapes, empty choices, folded case and a newline |
| P2, P11, P13, P14 | Every sample that was due, in all those answers |
| P12, P14, P19, P20 | 92 reads on idle query nodes 5 s after a write, 52 of them on clusters large enough to forward reports; and 17 straight after a backfill |
| P16, P17 | 14,667 sealed answers had the bytes of a second one with `no-store` |
| P3, P22 | Once, an idle query node with a cached answer gave a 503 that named three paused shards |
| P38, P39, P43, P62 | Every sample, once, after resends and kills |

**Not checked:** promises 5, 8 and 9; promise 6 under pressure; rules, security, OTLP, imports and backups; native histograms and warnings on the new paths; `topk` and joins; plain Go in place of AVX2, and arm64; a loss of power; several machines.
The new index saw at most 14,000 series in a shard. Idle files were seen on disk, but nothing counted extended blocks or forwarded reports: the runs only met their conditions.
The checker ran without `--strict`, so it only counted answers that lacked a sample, not yet due, that an earlier answer had.

## The wrong answer

Sender `a` is elected. A new standby `b` sends `x` and `state{v="b"}`, where `a` has `state{v="a"}`, and sends its first `up` only after the reply.

| Build | `b`'s first request | `count(state)` |
| --- | --- | --- |
| `cc5c3ae` | 202 at once, and nothing is stored | 1 |
| `f6e7a51` | 202 after 18 s, and `state{v="b"}` is stored | **2 for 23 s** |
| `6e318dd`, with the `up` sent 3 s later on another connection | 202 after 3 s, and nothing is stored | 1 |

That breaks P42: a healthy pair reads as one sender. [181](181-tell-ha-senders-apart-by-their-series.md) chose it over losing an unrelated sender's samples, which is the better side, and [the manual states it](../docs/ha-pairs.md#limits).
But at `8d60b0c` the README lists no flaw of HA pairs, and the test that showed it was changed.

## The changed tests

All 73 modified files of tests and their tools were read. No file was deleted, the checker's judge is unchanged, and no existing fault changed.

| Test | Change | Verdict |
| --- | --- | --- |
| `TestScrapedNamesWithColonsFollowTheirTarget` | The standby first sends an `up` | **Looser.** The old text fails, with a double count for 165 s. Its input should stay, as a known bug |
| `TestAnEmptyDiskDoesNotTakeTheWordOfNewStores` | Snapshots take 4 s longer | Justified. The old text fails at a check of its own set-up, before the check of safety. Neither text notices the planted flaw of nearly that name, which is left to the search |
| `TestAQueryThatIsAskedAgainGetsPastAnOverload` | A burst of 70 repeated queries, 14 s of work, no longer has to be let in | **Looser** there, and stricter in a lasting overload. [206](206-refuse-by-one-rule.md) states that cost |
| `TestLightReadsGiveWayOnlyToHeavyOnesWhoseRefusalsTheyDelay` | It follows the new rule, both ways | Justified, but not the same claim: one delayed read is now enough. Late refusals rose from 0.5–1% to 2–3% |
| `test/overload` | Two known bugs became plain tests, and the simulated store declines to share rows | No limit, load or seed changed. So no overload is tested with shared rows. **B20 is called ended, though 206 has 4 of 12 seeds under its limit.** Its own seed gave 90% in 20 of 20 runs |
| `TestPacerHoldsBatchesOnlyUnderLoad` | 48 shards for 300 | Justified: a new test has 300 and 1,200 |
| `TestDashboardAndAlerts`, `TestHAGroupsAreListed` | Samples are 65 s old | The same assertions, but they avoid the new hold of up to 25 s |
| The search's `checkKept` | An entry may be on the disk or set aside | Slightly looser, and justified: it is kept either way. Its other allowances apply only to splits |
| `TestRecoverWaitsForAStoreThatSeemsToHaveNoPart` | Only a witness is awaited | Narrower by design ([200](200-ask-recorded-holders-and-three-bystanders.md)). The fault model has a new case that is not survived |
| `TestTablesStandForTheChunksThatTheyCan` | It no longer checks a table's last value | Justified: the kernel's and the scan's tests hold values to Prometheus's bits |

The rest are additions, stricter, or follow a renaming. That includes the changes that their authors had not listed, in `api`, `lab/load`, `test/overlay`, `test/planted/seal_test.go` and two constants of `admit`, whose values are the same.

## Wrong guesses

- We expected a wrong answer in the new kernels or in shared rows. The only one came from running a test's old text on the new code.
- The mixed runs were meant to cover idle spans too, but their folders had no idle file. That took the churn run.
