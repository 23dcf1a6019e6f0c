# 1050: Audit every mechanism at once

## Problem, and how we knew

[990](990-test-the-ways-of-dropping-history-together.md) tried the ways of dropping history, and [991](991-audit-cold-nodes-and-narrow-reads-on-machines.md) windows and narrow reads. Neither had the other's mechanisms on, and neither can be repeated.
The last round's bugs lay where features meet. So a model that wrote none of the product listed the promises, and wrote [`fanout-lab audit`](../docs/internals/testing.md#everything-at-once), which takes five minutes.

A new fault of `fanout-lab faults` would have been less code. But that starts its nodes itself, so `fanout resize` cannot grow them, and its pairs have no past to thin.
The audit runs `fanout up` with the witness as one tenant. It sends six days of pairs by remote write under a late window of a week, and then shortens that. So thinning and offloading are due at once, with no shifted clock.

## The promises

| Promise | How the record is checked |
| --- | --- |
| P1, P6, P8, P9: exact | The witness's rules. For the other tenants, Prometheus's engine runs on the samples that a read must see, and on those that it may. Where the two agree, so must the answer |
| P2, P12 to P14: fresh, strong, backfills and deletions | Each sample and change is due from its acknowledgement |
| P16 to P21: repeatable, and the seal | The witness's rules |
| P24, P26, P31, P37: whole, and available | A request may fail only as the fault at that time excuses |
| P38 to P40, P43, P45: durable | Each zone alone must end with every sample. A late copy of a deleted one must get 400 |
| P42: pairs | A series is exactly its leader's samples, less a takeover's gap. Only hidden samples behind the seal are thinned |
| P52, P53: retention | A tenant's and two filters' are set with a zone dead, and the tenant's is raised with a zone paused |
| P55 to P57: rules | Every evaluation is there, and equals the engine's. A true alert never starts over |
| P51, P62, L5: growth | 9 stores become 18 beside a pause, a kill, a deletion and a backfill. No log has a panic or a disagreement |
| P65: tenants | Two tenants have the same labels with other values |
| P69: the bucket | Cold days pass the same checks. While it is dead or hangs, only their reads may fail |

## The runs

Each had about 17 faults, on three or six cores of a busy machine. The bucket was versitygw.

| Commit | Seed | The witness's samples | Its answers | The other tenants' points compared | Broken |
| --- | --- | --- | --- | --- | --- |
| `0189f3ab` | 3 | 314,139 | 24,163 | 2,175,693 | nothing |
| `cad55f45` | 5 | 320,198 | 24,437 | 2,323,307 | nothing |
| `cad55f45`, the tiny build | 6 | 366,756 | 30,161 | 3,002,668 | nothing |
| `06e57ce4` | 7 | 320,371 | 24,675 | 2,328,138 | nothing |
| `0b4b34ad`, after the last fix | 8 | 319,317 | 23,551 | 2,086,095 | nothing |

Each also compared about 650,000 of those tenants' samples at the end and 1,400 values of rules, and saw about 75,000 samples thinned.

**The check can fail.** A build whose caches do not hear of a deletion broke 44 dashboards. One whose checkpoints lack the pairs' turns broke 1,953 dashboards, 118 recorded values, and the read of a zone alone. `audit.TestTheJudgeCatches` has ten forged records.

**Seeds 1 and 2 failed, by the audit's own mistakes.** No limit was changed for them:

- The reported seal was six days behind for 30 s. It stops short of every write that is under 35 s old, and the history was. The faults now begin 40 s later.
- A leader that was silent for 45 s kept the lead. Its interval had just gone from 60 s to 5, so that was within its usual pause. The interval now changes 20 minutes earlier.
- A series was hidden between the command that set its tenant's retention and the one that set its filter. They now come in the other order.
- Only one read met the dead bucket, since the stores' caches were full. It is now also killed after a restart of all nodes.

## Tried once, by throwaway scripts

| What | Result |
| --- | --- |
| 400 days of 3,488 series that live for a week, under live writes | Nine answers kept their bytes during and after offloading, and for six more days of 23 hours. The shards' files went from 24.7 MB to 10.4, and stayed within 10.6. The logs grew by 0.5 MB a day |
| `fanout export` of those | Prometheus 2.42 had exactly the 3,326,399 samples that were asked for. With the cluster's clocks days ahead, the export ended with the command's own day |
| A bucket that hangs under 40 cold reads | Each got a 503 that names it. Writes, recent reads and readiness went on. **The 503 took 10 s, where the manual said 5,** and the manual is mended |
| The flagship over 29 cold days of `medium`, with 50 ms for each request; 30 stores and the bucket on six cores | Local: 0.32 to 0.66 s. Cold: 2.18, 2.04 and 1.85 s, for 1.5 GB. Again: 0.25 to 0.36 s. All had the same bytes |
| Real pairs: Prometheus with either naming of its labels, and vmagent. Leaders were killed, paused and stopped | Nine takeovers left gaps of 12 to 18 s at an interval of 5. No lead was handed back, no counter fell, and no state counted twice. A target that only the standby had showed |
| Rollouts on three nodes: a rule moved into a bad file, restarts beside that, a rename while a node slept, and a bad file rolled back | No evaluation was missing or doubled, the alert kept firing, and the removed rule stayed so |
| A replaced store's old machine returns beside a laggard, three times | The two took no write and gave no strong read until the third was back. None of 27,480 samples was lost |
| Late copies after a deletion, a purge, a split and a restore, also from a pair's other sender | All got 400. A backfill was taken |
| One triple restored with hours that the other had deleted | They were hidden, with the warning, until that was accepted |
| Relabelling that merges series sent to two nodes, also from pairs, across a split, emptied disks and a restart | Each got 400 from the second series on, and no merged series was stored |
| 23 backfills and 21 deletions while 6 stores became 15, 6 and 12, beside pauses | All 176 reads after them were right, and so was each zone alone |

## The tests that changed

Every changed line of an existing test from `8d057ec8` to `ca4e6970` was read. No limit, timing, load or seed of a fault is looser.

| Change | Judgement |
| --- | --- |
| 17 faults run with windows under the race detector, and by the hash without it (`11bfd824`) | Their flags are the same, and each runs twice. CI has no run of them by the hash with the detector. Nor does it judge their memory with windows |
| Seven tests of naps, one of the memory for relabelling's claims, and one of cores kept for reads are gone | So are those mechanisms. The last one's successor demands exact times |
| The tests of the seal and of changes moved | They have the same assertions and numbers |
| The simulation's `confirmed` | It counts more backfills as confirmed during a move, and fewer beside a store that has not heard of a split, as the product now does |
| MV2's half of a known test became a test of a move that never ends | That is stricter about moves, and has no split. The audit and the last script above have splits |
| The placement model's writer asks again after a split | Query nodes do (`ingest/splits.go`), and the model in `ingest/route` fails without that rule |
| The model of the rules' record changed with the record | New tests of rollouts demand that each rule runs once, without that model |
| A test of the summaries' finder runs on the fake clock | It has the same seeds and equality |
| The witness lets a cold read time out while the bucket hangs | Only the audit has a bucket. This was added once the 10 s were known, and not for a failed run |

`huge-samples` with the race detector failed twice on four busy cores, with 429s and with samples that showed after 5.3 to 5.8 s. Those promises need room to spare. It passed on six cores, and CI gives it eight.

## Not tried

The audit does not judge promises 5, 6 and 8, nor an upgrade. It has no loss of power, lost shard, wrong clock, full or damaged disk, backup, TLS, Alertmanager, limit or shrinking.
Its pairs have no native histograms or stale markers, and its dashboards no plain selector. A sample that is not yet due is judged only in the witness's tenant. It is too long for CI, which runs only its judge.
