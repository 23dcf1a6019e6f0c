# 0.4.0 beside 0.3.0

[The benchmarks](../docs/benchmarks.md#beside-030) have the main rows of these runs. This has all of them.

## Run 1: `medium`

0.3.0 is `89f18cae`, and 0.4.0 is `06e57ce4`. They ran in turn, 0.3.0 first, each with its own programs and scripts, on 32 cores of AMD EPYC with 128 GiB and the data in memory.
A cell lists seeds 11100, 11101 and 11102. No run was dropped or repeated. No dashboard query or rule failed, no write was refused or retried, and none of 168 checked answers was wrong (28 a run; the flagship's at 8 of 1,009 steps).

**The host was uneven.** Only the first round was calm for both. The second round was bad for both, and in the third 0.3.0 lost far more than 0.4.0, which flatters 0.4.0.

| | 0.3.0 | 0.4.0 |
| --- | --- | --- |
| Seconds that the cores waited for the host, whole run | 32, 383, 763 | 3, 610, 78 |
| CPU of the whole run, s | 1,988, 2,042, 2,412 | 1,373, 1,796, 1,713 |
| **The flagship**, alone, median of 11: CPU, ms | 846, 695, 832 | 697, 862, 772 |
| Least to most of the 11 | 775-880, 625-749, 792-1,003 | 657-749, 781-942, 745-819 |
| Wall time, ms | 75, 55, 82 | 54, 80, 66 |
| The flagship unaligned: CPU, ms | 3,633, 3,302, 4,059 | 2,510, 3,197, 2,884 |
| Least to most of the 11 | 3,557-3,828, 3,036-3,483, 3,950-4,418 | 2,393-2,700, 3,045-3,459, 2,703-3,088 |
| Wall time, ms | 265, 237, 313 | 174, 264, 226 |
| **`week`** (600, 607, 569 a second): dashboards' p99 while paused, ms | 20, 19, 39 | 18, 30, 27 |
| As the zone returns | 18, 19, 35 | 16, 32, 17 |
| Whole run | 24, 18, 47 | 20, 32, 28 |
| Worst 10 s | 36, 22, 62 | 25, 34, 34 |
| Rules' p99 while paused | 13, 19, 25 | 8, 19, 10 |
| Rules' p99, whole run | 13, 12, 29 | 8, 17, 10 |
| Writes' p99, whole run | 223, 118, 272 | 44, 74, 45 |
| The slowest new fleet-wide week | 349, 63, 421 | 229, 142, 247 |
| Cores: stores | 2.7, 2.2, 3.3 | 1.6, 2.0, 1.8 |
| Cores: query nodes | 1.1, 1.1, 1.5 | 0.9, 1.2, 1.0 |
| Peak MiB: a store | 92, 91, 91 | 87, 88, 86 |
| Peak MiB: a query node | 558, 553, 573 | 564, 590, 583 |
| Cores that the host took | 0.2, 0.0, 3.8 | 0.0, 2.2, 0.2 |
| **`day` in its incident** (1,782, 1,816, 1,810 a second): dashboards' p99 while paused, ms | 50, 454, 249 | 22, 66, 33 |
| As the zone returns | 36, 139, 128 | 20, 57, 26 |
| Whole run | 47, 397, 249 | 23, 73, 47 |
| Worst 10 s | 71, 810, 347 | 28, 99, 85 |
| Rules' p99 while paused | 26, 251, 151 | 13, 32, 17 |
| Rules' p99, whole run | 26, 208, 143 | 13, 33, 17 |
| Writes' p99, whole run | 56, 292, 205 | 29, 62, 47 |
| Cores: stores | 4.8, 5.9, 6.0 | 2.9, 4.0, 3.5 |
| Cores: query nodes | 4.7, 6.6, 6.4 | 3.1, 4.3, 3.7 |
| Peak MiB: a store | 100, 109, 106 | 145, 136, 145 |
| Peak MiB: a query node | 778, 864, 875 | 731, 758, 762 |
| Cores that the host took | 0.0, 5.5, 5.0 | 0.0, 5.0, 0.2 |
| **Writes** (three stores): CPU for a sample, µs | 3.54, 4.29, 4.19 | 2.24, 3.37, 2.72 |
| The same when both senders of a pair send it | 12.71, 15.28, 16.19 | 4.38, 6.38, 5.23 |
| New series, thousands a second (3 cores) | 79, 123, 83 | 172, 111, 129 |
| The same from a pair's first sender (6 cores) | 120, 227, 138 | 239, 152, 191 |
| A store's anonymous memory, MiB | 271, 246, 251 | 259, 244, 243 |
| The same with pairs | 393, 391, 391 | 504, 480, 525 |

0.4.0 over 0.3.0, seed by seed:

- The flagship's CPU: 0.82, 1.24, 0.93. The ranges overlap, so neither a gain nor a loss is shown. Unaligned: 0.69, 0.97, 0.71.
- A sample: 0.63, 0.79, 0.65, which **misses** the aim of 0.6. A pair's: 0.34, 0.42, 0.32.
- New series: 2.18, 0.90, 1.57, which **misses** the aim of twice in two rounds.
- Worse in every round: a store's memory with pairs (1.23 to 1.34), and its peak in `day` (1.25 to 1.45).
- `week`'s p99 shows no clear change. `day`'s is lower in every round, also in the two in which the host took about the same from both.

Caveats:

- `cost` has no `[7m]` case. The unaligned flagship, which also reads chunks, was timed in its place.
- The writes were timed for 180 s, not 260. That is less than a period of 0.3.0's flushes and about a sixth of 0.4.0's, so it need not hold a fair share of either's. Do not compare these figures with the earlier ones of 260 s.
- The writes' fleet is the default (seed 1) in every round, and its samples are not read back.
- `day` ran on the same cluster straight after `week`, so its caches were not empty. Both had 56 rules a second.

Commands:

    export TMPDIR=/dev/shm
    fanout-lab seed --dir DIR --dataset medium --seed SEED
    taskset -c 0-19 fanout up --dir DIR --listen 127.0.0.1:0 &
    taskset -c 0-19 fanout-lab cost --dir DIR --only '^flagship(, unaligned)?$' --runs 11 --check-points 100000    # nothing else runs
    SERVER_CORES=20-22 CORES=23 DURATION=180 scripts/write-cost.sh fanout &
    REPLICAS="a b" SERVER_CORES=24-29 CORES=30-31 DURATION=180 scripts/write-cost.sh fanout &
    LOAD="taskset -c 0-19 fanout-lab load --dir DIR --seed SEED --rule-rate 56 --timeout 20s --checks 3"
    $LOAD --warm-up 25s --duration 30s --fault-at 10s --heal-at 25s
    $LOAD --mix day --warm-up 40s --duration 45s --fault-at 5s --heal-at 40s

## Run 2: `day` on 300 stores

0.3.0 is `89f18cae`, and 0.4.0 is `a7d5ff70`. The hardware and the order are as in run 1. The fleet is `standin`, aged, with two days of history, and a zone is paused.
A cell lists seeds 11110, 11111 and 11112. No run was dropped or repeated. The stores and query nodes took about 30 of the 32 cores in every run, so this compares what gets done in an overload.
**All six miss the aim** of no failure and a p99 under 1 s, and the lab exited with 1 for that. None of 58 checked answers was wrong (0.3.0: 2, 9, 9; 0.4.0: 11, 14, 13).

| | 0.3.0 | 0.4.0 |
| --- | --- | --- |
| Dashboard queries answered a second, of about 1,800 (the report's figure) | 173, 651, 497 | 898, 1,553, 1,606 |
| **Failed** | 89, 62, 64% | **48, 9, 10%** |
| As counts, of 62,759, 62,531 and 62,910 | 55,675, 38,491, 40,435 | 30,020, 5,866, 6,378 |
| Failed while the zone is paused | 91, 57, 67% | 51, 11, 7% |
| Failed as it returns | 89, 82, 44% | 27, 1.4, 1.8% |
| Failed, but for the incident's queries | 91, 59, 69% | 11, 5, 6% |
| Dashboards' median | failed in all | 8.5 s, 35 ms, 16 ms |
| Rules that failed, of about 14,600 | 9,275, 50, 350 | 0, 0, 0 |
| Rules' p99 | 64% failed, 9.1 s, 2.4% failed | **1.03, 0.57, 0.53 s** |
| The same while paused | 62% failed, 2.7 s, 2.6% failed | 0.81, 0.47, 0.45 s |
| Writes' p99, s | 15.1, 5.0, 4.6 | **3.7, 2.5, 1.8** |
| Samples taken, thousands a second | 71, 156, 148 | 176, 156, 165 |
| Senders behind while measured, s | 57, 11, 26 | **15**, 5, 5 |
| 429s, with the warm-up | 25,392, 22,051, 37,213 | 26,123, 5,564, 6,792 |
| Timeouts, with the warm-up | 45,889 (and 19,457 not sent, 1 with no reply), 25,013, 15,991 | 6,869, 1,796, 1,612 |
| Cores: stores | 24.8, 25.2, 25.8 | 24.2, 24.2, 24.0 |
| Cores: query nodes | 5.7, 5.9, 5.4 | 6.6, 5.6, 5.5 |
| Peak MiB: a store | 112, 113, 114 | 113, 118, 112 |
| Peak MiB: a query node | 3,352, 3,501, 3,209 | 3,062, 3,094, 3,010 |
| Cores that the host took while measured | 0.3, 0.0, 0.0 | 0.1, 0.0, 0.0 |
| Seconds that the cores waited for the host, whole run | 211, 2, 0 | 17, 1, 1 |
| CPU of the whole run, s | 4,755, 4,078, 4,283 | 4,093, 3,768, 3,750 |
| Seeding, s | 71, 43, 43 | 48, 42, 41 |

Caveats:

- **It was measured for 35 s with a pause of 25, not the earlier 45 and 35**, to save time. Do not compare it with the earlier table.
- In the first round 0.3.0's seeding took 71 s on a busy host, past the history's end at +40 s. So its senders probably began with more to catch up, which flatters 0.4.0 in that round.
- 0.4.0's bad first round is not explained: the host took only 0.1 cores while it was measured. Most of its failures were the incident's queries (66% of them failed).

Command:

    export TMPDIR=/dev/shm
    SEED_FLAGS="--aged --history 2d --seed $SEED --end +40s" scripts/measure.sh one-machine --mix day --seed $SEED \
        --warm-up 40s --duration 35s --fault-at 5s --heal-at 30s --timeout 10s --checks 4
