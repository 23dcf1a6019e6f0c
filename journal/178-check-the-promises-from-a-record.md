# Check each promise from a record, and keep the verdicts out of the manual

**Problem, and how we knew.** Every plain fault of the checker passed at `b2dd656`, on code in which a review then found 150 bugs. A checker only tests what its author thought of.

**What we did.** We listed 68 promises from the project's texts as they stood at `b2dd656`, and not from what any checker allowed or the code did. Where two texts differed, the stronger was the standard.
The list was frozen until release 0.1.0: a promise could be met or reported as broken, but not reworded. Auditors (models that had written none of the system) recorded what clients sent and got under faults, and judged the record against each.

**Choice.** Since 0.2.0, [promises.md](../docs/promises.md) states today's promises under the same numbers, and [the fault model](../docs/fault-model.md) says where they end. The frozen list had no such boundary, so it
counted a second `fanout init` or two bad disks as a breach, and told a newcomer that 38 of 68 promises were broken. The verdicts and the sweeps behind them are kept below. **They describe 0.1.0 and the commits before it.**
Ids such as D2 are bugs, which [the essays](README.md) cover.

## The verdicts

Each row has the last verdict on a promise, and the commit that it is about. At `b2dd656`, **54 were broken, and 14 held.**
After the fixes, **38 are broken in some case, and 30 hold.** Each of the 38 is broken by a known issue that has a test.

**After the last fix, at `4570cf3`, an auditor repeated *N* and contradicted no verdict:** 13 mixes and 13 single faults (seeds from 15200), with 396,941 answers and 5,698,998 acknowledged samples.
All 132 scripts (*B*) ran there too: only B15's showed its bug (CX8), and the same four as before cannot run. The single steps (*S*) and P32's run were not repeated, so each row names the commit of its own evidence.

One case is enough to make a promise broken. *Held* means that nothing contradicted it, as far as the row says. It is no proof.

Every node was its own process, on one busy machine: six stores and two query nodes under load (three stores for single steps), with fresh seeds. What clients sent and got was recorded, and the record was
judged afterwards, by auditors who wrote none of the system. Not tried: real power loss (SIGKILL keeps the page cache), and several machines. Only P4 and P28 were checked at full size.

| Source | What it did |
| --- | --- |
| *O* and *R*, two recorders outside this repository, and *L*, `fanout-lab faults` | At `b2dd656`, 46 runs, with 504,343 answers and 12,347,394 acknowledged samples, under kills, pauses, cuts, slow syncs, old and empty disks and hostile requests |
| *F*, [`fanout-lab faults`](../docs/internals/testing.md#the-fault-checker) | At `1d52760`, all 67 faults once: 645,732 answers and 11,073,749 acknowledged samples. None was lost. `ha-churn` failed (CY6), and on cores that compilers shared, a few runs were late (P21, P22, P26, P37). Ids in these rows that no fault showed are known issues, each by its own test |
| *M*, mixes, by its judge and a recorder outside this repository | At `04dd5a5`, 16 runs (seeds from 10000): 382,423 answers and 4,749,300 acknowledged samples. None was lost. In 13, 467 faults overlapped, in one zone or anywhere, while stores were added or retired 60 times and a real Prometheus wrote; some had backups, rules or flipped bits too. Writes went by remote write 1.0 and 2.0 and OTLP; reads also by remote read, of both kinds, and `/federate`. Four ran over TLS. Three more passed at `8b6e99c` |
| *N*, mixes again, beside a second recorder with its own judge | At `aed9d09`, 22 mixes and 15 single faults (seeds from 15001): 637,117 answers and 8,923,747 acknowledged samples. None was lost. The mixes had about 800 faults and 70 moves. New in them: surges (7 runs), vmagent (9), and failing reads, syncs, writes, renames and opens (12). Six ran over TLS. Of four more at `a168934`, one showed CM1, and then CM2. Wherever a row says that it held in *M*, it held in *N* too, but for those |
| *B*, the scripts that first showed the bugs | At `04dd5a5`, all 130. Only B15's showed its bug, on shared cores (CX8). Four cannot run on today's formats and refusals, and adapted copies showed nothing. But the known issues are other cases of some. A row that rests on *B* alone says only that its old cases are gone |
| *S*, single steps | Requests to a quiet cluster, for promises that need no load, at the commit that the row names. P32's run was `fanout-lab load` on `small`, with four surges of 20 s |

| | Verdict | Commit | Evidence |
| --- | --- | --- | --- |
| P1 | **broken** | `04dd5a5` | E5, H3, H19, H21, HX3, CY6, and Q9 within one answer. Held in all of *M*, and of *F* but `ha-churn` (CY6) |
| P2 | **broken** | `04dd5a5` | H19, H21, HX3, and H9 if a hypervisor stops every clock. Held in all of *F* and *M* |
| P3 | **broken** | `04dd5a5` | H3. No 200 in *F* or *M* lacked a shard |
| P4 | **broken** | `358a0eb` | PX3: in [one run](175-keep-one-set-of-figures.md#what-the-correctness-fixes-cost) on one machine, p99 was 1.12 s while a zone was paused, and none failed. But before the pause the cache was still filling: over the whole run 0.86% got 429, and p99 was 8.86 s. At `eddafdf` it was 525 ms with a zone paused, but the machine then ran out of memory |
| P5 | **broken** | `1d52760` | BV7, by its test; no query does it. Held in *F*: `hostile`, `hostile-rules`, `series-burst`, `huge-samples`, `hogged-connections`, `hung-syncs`. No node died or passed its limit |
| P6 | **broken** | `9caf26b` | QN1, by its test. *B*: E15 and E16 are gone. Histograms held in *F* |
| P7 | held | `04dd5a5` | *F*, *M*: repeats had the same bytes on both nodes. *B*: E4 is gone |
| P8 | **broken** | `1d52760` | QN1, but only in a warning, and close to a budget. *F*: in `histories`, ranges over counters with resets, aligned or not, had the same bits cached and uncached |
| P9 | **broken** | `aed9d09` | As any query: A7, which *S* showed for `series` and remote read, and H3 and H19. In *N* look-ups, 28,034 remote reads and 13,838 replies of `/federate` were whole and fresh. While *all* clocks are wrong, `/federate` goes by them |
| P10 | held | `aed9d09` | *S*: five aggregations moved at most 3% more bytes for 5,000 series than for 100. One of 2.1 million groups was cut into tasks, and was right |
| P11 | **broken** | `04dd5a5` | As P2. Held in *F*, and in *M* but for CV3 |
| P12 | held | `9caf26b` | *B*: beside two slow queries a sample showed at once (Q12). *F*: `long-calm` |
| P13 | **broken** | `04dd5a5` | H19. Held in all of *F* and *M*, also beside hung disks |
| P14 | held | `04dd5a5` | *F*, *M*: also on restarted and cut-off nodes, beside moves, and by remote write 2.0 |
| P15 | held | `aed9d09` | *S*: 128 `no-store` queries read no cached step, wrote no file, and warmed nothing on either node |
| P16 | **broken** | `04dd5a5` | Q9, A7. In *M*, before reads could catch up without a replica that is away, 1.8 answers in 100 lacked a sample that an earlier answer to that question had. None of those had caught up with the stores. The checker aims at that, by asking just after each write |
| P17 | **broken** | `04dd5a5` | H14, H9. Held in all of *F* and *M* |
| P18 | held | `aed9d09` | *F*, *M*: each zone alone agreed at the end of every run |
| P19 | held | `aed9d09` | *N*: every query had the header, also remote reads of several queries (CV1 is gone), and no sample showed behind it. A remote read with no query in it has none |
| P20 | **broken** | `04dd5a5` | H9. Held in *F*. In *M* the seal once stood still for 10 s (CV2, mended) |
| P21 | **broken** | `9caf26b` | I10, which *F* showed once, in `three-down` on starved cores with a window of 30 s. Held in its other runs |
| P22 | held | `04dd5a5` | *F*, *M*: every query sent 2 s after a loss got the 503, also in seven runs of `three-down` that were starved on purpose. Reads already under way got it too, but up to 2.4 s after the loss when starved: a slow node waits longer before it blames a store |
| P23 | held | `9caf26b` | *B*: all 473 reads that were sent after the loss got 503 (A8). A node with no memory to parse a request was not tried |
| P24 | held | `aed9d09` | *F*, *M*, *N*: every 200 was whole, also 63,357 of surges beside faults |
| P25 | **broken** | `1d52760` | A5, Q18. Held in *F* |
| P26 | **broken** | `04dd5a5` | A4, TX5, AV4, AM2. In *F*, and in *M* with any faults in one zone, no request failed but strong reads in the first 5 s, which the checker allows, and five reads on starved cores |
| P27 | held | `1d52760` | *F*: `stragglers`, `flicker`, `hung-reads`, and `stutter`, where CX7 had broken it. The 40 ms were not measured |
| P28 | **broken** | `358a0eb` | PX3: in the same run, rules' p99 was 1.62 s with a zone paused, and 1.15 s at `eddafdf` |
| P29 | **broken** | `1d52760` | BV7, by its test. Held in *F*, with memory read every 20 ms |
| P30 | held | `aed9d09` | *S*: each of the four budgets gave a 422 that named it and its flag. The default budgets were not checked again |
| P31 | **broken** | `1d52760` | AX2, by its one run. Held in *F*. *B*: E17 to E21 are gone |
| P32 | held | `9caf26b` | *S*, with the stores on one core: 112, 113, 100 and 104 new queries a second were answered when 150, 300, 600 and 1,500 were asked. A first run, on cores that other programs took most of, gave from 37 down to 4, and had 503s. Larger data was not tried |
| P33 | **broken** | `9caf26b` | B20, AX2, by their tests. In P32's run 99% or more of the rest got 429 within 2 s |
| P34 | **broken** | `9caf26b` | B18, by its test. In P32's run rules kept a p99 under 0.5 s, writes were at most 2 s behind, and no cached panel failed |
| P35 | **broken** | `9caf26b` | CX8, by its test. Held in P32's run |
| P36 | **broken** | `9caf26b` | B19, by its test. No cold start was tried again |
| P37 | **broken** | `1d52760` | AV4, by its test. Held in *F*, also in `huge-samples`, where CX9 had broken it |
| P38 | held | `04dd5a5` | *M*: 18,112 requests by remote write 2.0 and 15,499 by OTLP got a 2xx, and all their samples were kept |
| P39 | **broken** | `04dd5a5` | BX1. No write in *F* or *M* got 429, and resends counted once, also by another protocol |
| P40 | held | `04dd5a5` | *M*: the 400s of all three protocols named a sample, and counted what was missing in the end |
| P41 | **broken** | `1d52760` | I15. Held in *F*'s `runaway` |
| P42 | **broken** | `1d52760` | I15, IP2, IX1, IX4, IX10, IX11, and CY6, which `ha-churn` showed in one run of three. Held in *F*'s `ha-pairs` |
| P43 | **broken** | `aed9d09` | H3, H19, H21 and GM2, by their tests. Each takes a second `fanout init`, a stale topology or two bad disks, but the list counts those as breaches. Nothing was lost in *F*, *M* or *N*, but what an operator gave up |
| P44 | held | `1d52760` | *F*: `wrong-flag`, `clock-leap`, `clocks-at-start` |
| P45 | **broken** | `04dd5a5` | GU6, by its test. Held in *F*: old, empty, torn and flipped disks, lost files and failed reads; *M*: the first four beside moves and other faults. H19 takes two such disks at once |
| P46 | held | `04dd5a5` | No 200 was wrong in *F*'s `rot` and `lost-files`, nor in *M*, and the stores healed |
| P47 | **broken** | `04dd5a5` | H22, GU6 and HT2, by their tests. Held after every fault of *F* and every mix of *M* |
| P48 | **broken** | `1d52760` | H19, GM2, GU5. Held in *F*'s `recover` and `rollback` |
| P49 | held | `aed9d09` | *S*: 28.4 MiB of files took 28.7 MiB on the link, at 1 MiB/s and at most 1.02 over 5 s, while the receiver was restarted and each end was paused. *F*: `snapshot-crash`. No slow link was tried |
| P50 | held | `04dd5a5` | *F*: `backups`, `rollback`. *M*: backups taken among faults and moves had all that was due. Only to a folder |
| P51 | held | `aed9d09` | *F*, and *M*, also beside faults in one zone. Long queries were not aimed at. One move in *N* hung (CM1 and CM2, mended) |
| P52 | held | `9caf26b` | *B*: H10 and D6 are gone. *F*: `retention` |
| P53 | **broken** | `1d52760` | H12. Held in *F*'s `retention` and `settings-race` |
| P54 | **broken** | `04dd5a5` | H9. Held in *F*'s faults of clocks, and in *M* but for CV3 |
| P55 | **broken** | `9caf26b` | BS3, by its test. *B*: R9, R20 and R21 are gone. *F*: beside `hostile-rules` no other group missed an evaluation |
| P56 | **broken** | `04dd5a5` | R18. Held in *F*'s `rules`, and in *M* beside moves |
| P57 | **broken** | `1d52760` | R16, R19, RN2, RV7, RW5. Held in *F*'s `rules` |
| P58 | **broken** | `1d52760` | RX5. Held in *F*'s `rules` |
| P59 | held | `aed9d09` | *S*: beside cuts and dead peers, just the stores without a quorum were unready |
| P60 | held | `aed9d09` | *S*, in ten cases: cuts, a wrong clock, and faults of the cluster's. A node that alone failed was unready within 4 s |
| P61 | held | `1d52760` | *F*: only that it fails beside a cut between two followers |
| P62 | held | `aed9d09` | *S*: `up` stopped all on SIGTERM, restarted none, and kept its data; a store's `argv` started it on no folder |
| P63 | **broken** | `97f792b` | LY2: since the fixes for H3, H19 and R17, a query node keeps `histories` and `alerts`, which cannot be computed again. The rest held in *S*: 360 answers were right beside a cache that was flipped, cut and deleted, and refused starts changed nothing |
| P64 | held | `aed9d09` | *S*: 32 `explain`s cost the stores nothing, and `stats=all` has its six fields |
| P65 | held | `aed9d09` | *S*: 209 requests, on 33 routes as each kind of user. Any user with a password gets the page's own HTML, which has no data |
| P66 | held | `04dd5a5` | *M* over mutual TLS was as without. *B*: S15 and S5 are gone. Passing for another node was not tried |
| P67 | held | `1d52760` | *F*: `hostile`, `hostile-rules`, `hogged-connections`. Peers that lie (S20) were not tried |
| P68 | held | `aed9d09` | *N*: each zone alone had just the samples of a real Prometheus and of vmagent, which wrote through the faults. *B*, at `04dd5a5`: `import`. The other clients were not run again |

## The sweeps of the fault checker, newest first

**At `4570cf3`, after the last fix, an auditor who wrote none of the system ran 13 mixes of faults and 13 single ones, and all passed:** 396,941 answers and 5.7 million samples (seeds from 15200).
The checker counts Q9 and A7 apart: 1.4% of answers lacked a sample that an earlier one had, and none of the 162,041 that said `caughtUp`.

**At `eddafdf`, one fix earlier, 67 of the 68 faults passed** with seeds 16000 to 16067, in 662,214 answers and 11.1 million samples. `restart-in-outage` demanded a backfill in the 30 ms between two of its recorded wounds, while a zone was dead.
That was the checker's mistake. It is mended, and the auditor found the test as strict. `ha-churn` passed there, but fails in some runs by the known issue CY6.

Earlier, `series-burst` failed twice under the race detector, when small queries got 429 during its look-ups. The causes are mended: [BM1](essay-admission.md#light-reads-beside-heavy-ones), [BM2](essay-admission.md#pricing-short-lived-series) and [BM3](essay-admission.md#light-reads-beside-heavy-ones). With the race detector it needs more than four cores.
With the race detector, `rules` needs more than two cores: its traffic keeps both busy before any rule is loaded or any fault begins.
On two cores, without root and with only Go and make, the demo and the tests took about half an hour (`6a163ba` and `0582d58`). One test failed for want of root, and now skips.

**At `aed9d09`, an auditor who wrote none of the system ran 22 mixes of faults and 15 single ones, and found no lost sample and no new wrong answer** in 637,117 answers and 8.9 million samples (seeds from 15001).
Some mixes had surges, vmagent, rules, backups, TLS, flipped bits or failing system calls. 2.1% of answers lacked a sample that an earlier one had (Q9, A7). A second recorder, with a judge of its own, agreed on 20,762 more.
Three more runs were void, by mistakes in the auditor's additions to the checker. Of four mixes at `a168934`, one found [CM1](essay-bad-disks.md#limits-of-the-operating-system) and then [CM2](essay-bad-disks.md#limits-of-the-operating-system), which are mended. The rates of P32 to P35 were not measured again.

**At `04dd5a5`, an auditor who wrote none of the system ran mixes of faults beside moves, backups and rules, with every protocol and over TLS, and found no lost sample** in 382,423 answers and 4.7 million samples.
It found CV1, CV2 and CV3, which are mended.

**At `1d52760`, an auditor who wrote none of the system ran all 67 faults, and found no lost sample** in 645,732 answers and 11.1 million samples. `ha-churn` counted a pod twice (CY6), and no other answer was wrong, stale or partial.
Two runs on starved cores were late or refused reads. Just before, `init-again` had lost eight writes (CY1).
[Entry 128](128-sweep-with-fresh-seeds.md) has the sweeps from before the fixes.

## What the subtle faults found

These faults, in which no node is plainly down, were written after the review to find bugs of its kinds.

| Fault | Bugs that it found |
| --- | --- |
| `rot`, `lost-files` | D1, D7, S16, CX3 |
| `failed-reads` | D5 |
| `hung-syncs`, `hung-reads` | CX1, Q3 |
| `sick-neighbours` | A2, A3, A9 |
| `cut-peer` | S12, A1 |
| `stutter` | Q4, CX7 |
| `backups` | H6 |
| `retention` | Q7 |
| `recover`, `rollback` | CX2, S6 |
| `init-again` | H3, CY1, CY2 |
| `clocks-at-start`, `clock-leap` | H9, CX4 |
| `hostile` | B2, E7, E9, E17, E18, E20 |
| `hostile-rules` | R1 |
| `ha-churn` | I1 |
| `subtle-medley` | none |
| `histories` | none |

## The tiny build

**It fails `series-burst` and `huge-samples`,** under the rule *available* alone: ordinary reads get 429, or take over 10 s. The released build passes both, and so did the tiny one
without its slices of 20 µs (one run each, on a crowded machine). A store's rests, yields and overruns are multiples of a slice, so that line also makes them 50 times shorter.
With those put back, `huge-samples` passed and `series-burst` still failed.

## Long runs of the simulation and the fuzzer

At `0a00e09`, seeds 40,000 to 119,999 all passed. The same audit had five failures before that: seeds 61921 and 83807,
in [entry 128](128-sweep-with-fresh-seeds.md); two in which the simulation itself harmed a second disk (73877 and 74895, fixed in `0afa0e5`); and seed 91314, in which a new leader stepped down for no reason.
All are fixed. The protocol has since been replaced, and seeds 1 to 4,000 passed at `80be57d`.

Each of these bugs showed in just one seed of 20,000 or more, so **clean seeds do not show that none is left,** least of all in moves. The default 60 prove little.

The last long run of the PromQL fuzzer drew 90,000 queries (360 worlds between 1000 and 1559), and none had a wrong answer.
