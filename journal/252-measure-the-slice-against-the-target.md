# Measure the slice against the target

The changes since `cc5c3ae` had each been timed alone. This entry has twelve runs on `slice` that measure them together. None was repeated or left out.
[The benchmarks](1070-the-figures-before-0-4-0.md#dashboards-on-75-million-series) have the commands, the target's rows, and the ways in which the runs were light.

## The choice of runs

There were 35 minutes: three runs of full length, or twelve short ones. Seeds differ much, so each mix got three short runs.
That cut the warm-up to 60 s, and the warm `week` had to come from the second minute of the cold one. Only `people` alternated with `cc5c3ae`, so the other two mixes prove no gain.

`people` ran `f6e7a51`, `week` ran `13cb862` and `day` ran `8d60b0c`. They differ only in documents. The change of entry [253](253-notice-a-loss-in-time-on-a-busy-node.md) came later, and is not measured.

## Every run

Runs are in order, and times in ms. The last six had another machine of the same kind. Failures include the warm-up. All 786 checked answers were right, 579 of them the new build's.

| Run | Seed | p50 | p99 | p99.9 | Worst 10 s | 429s; timeouts | Rules | Writes | Reached stores | Hedges | Stolen cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 `people`, old | 40647 | 17 | 697 | 5,670 | 2,932 | 916; 71 | 275 | 946 | 62% | 1.2% | 0 |
| 2 `people` | 40647 | 7 | 226 | 862 | 484 | 3; 1 | 45 | 134 | 44% | 3.2% | 0 |
| 3 `people`, old | 36841 | 16 | 578 | 3,060 | 1,487 | 694; 38 | 243 | 1,150 | 63% | 0.8% | 0 |
| 4 `people` | 36841 | 7 | 206 | 489 | 334 | none | 40 | 109 | 47% | 2.8% | 0 |
| 5 `people`, old | 29499 | 12 | 441 | 1,590 | 663 | 223; 11 | 236 | 1,116 | 60% | 0.4% | 0 |
| 6 `people` | 29499 | 6 | 158 | 601 | 319 | none | 40 | 118 | 44% | 2.0% | 0 |
| 7 `week`, cold | 35970 | 5 | 14,051 | failed | failed | 463; 52 | 592 | 569 | 14% | 5.0% | 1.9 |
| 8 `day` | 40805 | 9 | 365 | 689 | 514 | none | 187 | 246 | 32% | 4.2% | 0 |
| 9 `week`, cold | 10347 | 3 | 280 | 3,450 | failed | 61; 0 | 36 | 80 | 13% | 1.7% | 0 |
| 10 `day` | 30335 | 8 | 340 | 718 | 665 | none | 104 | 176 | 30% | 2.9% | 0 |
| 11 `week`, cold | 24524 | 3 | 719 | 5,250 | 5,822 | 15; 0 | 44 | 93 | 14% | 2.4% | 0 |
| 12 `day` | 17430 | 8 | 252 | 676 | 529 | none | 85 | 136 | 31% | 3.0% | 0 |

| Run | p99 by class | Dashboards' p99 by 10 s, warm-up included (a percentage is the share that failed) |
| --- | --- | --- |
| 1 | cached 661, new page 535, new range 873, new variable 1,021, look-ups 744 | 7% 6% 5% 5% 1% 3671 2932 606 218 444 345 230 |
| 2 | 193, 231, 444, 269, 70 | 745 806 5350 754 450 215 481 99 216 252 251 130 |
| 3 | 456, 2,055, 773, 977, 940 | 3% 5% 2% 5% 4116 9129 756 1175 654 249 175 448 |
| 4 | 189, 267, 281, 249, 61 | 1963 872 1026 453 272 499 275 122 218 279 137 112 |
| 5 | 346, 957, 534, 750, 1,031 | 1% 3% 1% 4992 1227 942 663 286 454 524 118 262 |
| 6 | 119, 363, 265, 305, 54 | 1605 787 767 632 210 200 319 119 161 96 78 112 |
| 7 | cached 14,125, new 11,271, unaligned 8,389, fleet-wide new 3,348 | 7% 1% 2267 183 72 66 62 79 46 60 49 55 |
| 9 | 286, 282, 202, 587 | 1% 81 102 54 41 30 23 24 24 18 15 14 |
| 11 | 762, 468, 499, 1,087 | 5822 88 118 55 42 27 33 23 27 21 26 25 |
| 8 | cached 228, unaligned 465, incident 406, look-ups 158 | 948 1017 404 224 73 53 436 514 350 250 223 101 |
| 10 | 147, 658, 399, 97 | 4280 903 583 189 68 69 665 146 190 86 109 135 |
| 12 | 145, 501, 287, 78 | 641 484 416 163 82 101 529 264 111 149 94 87 |

## What they show

- `people` meets its row in all three runs, by as little as 24 ms, with a quarter less CPU in the stores. The old build was still recovering from its start
  when the measurement began, most of all in run 1, so the short warm-up widens the gap.
- Two things got worse: a query node's peak memory rose by 9 to 14%, and hedges rose from 0.4 to 1.2% of fragments to 2.0 to 3.2%.
- `day` refuses nothing, but misses 250 ms in all three runs. It is slowest in the incident's first 20 s. A query node peaked at 3,747 to 3,961 MiB.
- A cold `week` still refuses queries in every run. Run 7 shows how little slack it has: the host took 1.9 cores on average, and it held after 22 s instead of 4 or 5.
  That seed was not run again, so the host is the likely cause and not a proven one.
- The row for a new fleet-wide week is missed as measured, and is not settled for a warm cluster, since the report gives only the slowest of a whole run.
  In the second minute, the slowest dashboard query of any class took 1,642, 279 and 741 ms.
