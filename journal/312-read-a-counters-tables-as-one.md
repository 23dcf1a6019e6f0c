# Read all of a counter's tables into one list, and why a scan stays far from its roofline

## Problem, and how we knew

After [222](222-sum-rises-in-32-bits.md), no aim for wide scans was met, and it blamed the set-up for each table. The virtual machines have no hardware counters, so we counted instructions with Valgrind, which runs the code for AVX2.
A series of the flagship has 600 points, 2.8 tables and 2.2 KB. It took 23,000 instructions, of which 10,500 were in vector loops. No scalar function had over 1,200.

## Roofline

Copying and verifying 2.2 KB takes 220 ns at 10 GB/s. One fused loop that unpacks, scales and sums without checks would take about 2,600 instructions with AVX2 (counted), or some 350 ns on these cores.
So the roofline is about 0.6 ns a point. Where half of the targets change each day, a series has only 215 points, and whatever is spent on each series weighs three times as much.

## What each change gains

Shares of one store's CPU in `BenchmarkPanels`, against the build just before. Both builds ran at the same time on one core of a busy Zen 5, once. Equal builds then differ by up to 0.04.
*Dense* is the aged `slice`, whose stores are like those of `full`.

| Change | Panel | AVX-512 | AVX2 | Plain Go |
| --- | --- | --- | --- | --- |
| Dekker's sum for values that are not negative, and copying and verifying in one pass with AVX2 | Flagship | 1.00 | 0.91 | 1.00 |
| **One list of changes for all tables.** Odd windows read their times from lists, and search no patches | Flagship | 0.94 | 0.92 | 0.90 |
| | Aged month at 1 h | 0.87 | 0.90 | 0.93 |
| Decide once for a selector what was decided for each series | Dense flagship | 0.96 | 0.94 | 0.99 |
| Batches of nine weeks' rows, not one, once a scan has met only floats; Dekker's sum in Go | Dense flagship | 0.91 | 0.92 | 0.93 |
| AVX2 for a strip's lateness, edges and dense picks, for one slot of eight, and division by FMA | Hour at 15 s | 1.03 | 0.90 | 0.99 |
| | Six hours at 20 s | 1.04 | 0.62 | 1.00 |
| | Day at 2 min | 1.02 | 0.69 | 0.97 |
| **Extrapolate once for all windows that hold a whole series** | Aged, `[28d]` over 29 days | 0.28 | 0.39 | 0.44 |
| AVX2 for tables in 64 bits, and a partial's few groups allocated at once | A gauge's week | 0.89 | 0.72 | 0.83 |
| | Aged, `[1d]` over 29 days | 0.99 | 0.71 | 0.97 |
| Verify a day's runs of native histograms in one copy | Quantile; count | 0.95; 0.79 | 0.97; 0.82 | 0.91; 0.79 |
| Copy past an info series' gaps, and parse less of a build side | Join | 0.97 | 0.97 | 0.98 |

[313](313-overlap-a-readers-misses.md) has the reader's changes. No format changed, and nothing was added to writes.

The larger batches take up to 74 KB for a selector's rows, where they took 8. They first made the flagship a quarter slower. A batch that straddled two fetches lost the first, and its series were then found one by one.
That had always been so for batches that do not divide 32, such as those of 300 steps.

## Result

CPU of all processes in ms, for uncached queries on `medium` with 30 stores and no writes. A figure is the range of three runs, in turn with `f3fbc21`, and a run is the median of three queries. Shares are of the runs' medians.
Every answer had the same bytes in both builds. The new build has all other changes since 0.1.0 too.
AVX2 and plain Go ran on a quiet EPYC of 32 cores without AVX-512 (seed 313). AVX-512 ran on four cores of a busy Zen 5 (seed 312), where 0.1.0 already had vector code for everything.

| Query | AVX2: 0.1.0 | Now | Share | Aim | Plain Go | AVX-512 |
| --- | --- | --- | --- | --- | --- | --- |
| Flagship | 1,778-2,030 | 711-792 | 0.38 | 0.33 | 0.71 | 0.61 |
| With `[10m15s]` | 1,680-2,065 | 849-933 | 0.49 | 0.4 | 0.77 | 0.65 |
| A gauge's week | 113-166 | 55-61 | 0.51 | 0.5 | 0.59 | 0.45 |
| The fleet's hour at 15 s | 519-598 | 233-304 | 0.47 | 0.5 | 0.44 | 0.70 |
| Its day at 2 min | 1,989-2,107 | 782-856 | 0.42 | | 0.48 | 0.52 |
| A quantile of buckets | 268-370 | 139-149 | 0.45 | | 0.73 | 0.63 |
| A join to an info series | 2,440-2,727 | 1,022-1,219 | 0.47 | | 0.65 | 0.74 |
| A quantile of native histograms | 405-598 | 417-469 | 1.12 | | 0.98 | 0.73, but 1.22 in one run |
| Aged: the flagship | 2,398-2,472 | 1,044-1,101 | 0.44 | | 0.65 | |
| Aged: the same over 29 days | 9,391-9,787 | 3,433-3,747 | 0.38 | 0.2 | 0.61 | |
| Aged: 29 days at 1 h | 9,235-9,348 | 3,404-3,714 | 0.40 | | 0.60 | |
| Aged: one status, `[7d]` over 22 days | 5,511-5,614 | 2,669-2,883 | 0.52 | | 0.59 | |

Only the hour meets its aim, and not in its worst run. On one store with AVX-512, the aged month takes 0.80 of what it took before this entry, and an unaligned week 0.98.
Native histograms gained a tenth or more on one core, but nothing on 32. A fifth of that panel is page faults, most likely since each worker allocates its own copies and sums for a series or two.

## What failed

| Tried | Result |
| --- | --- |
| The last few windows of a live week, which lie in chunks and cost a fifth of it, read as `Ends` | 0.96 to 1.02. It is in "Repeat a window that has all of a series, and read a range's last windows as Ends", and went in "Leave a range's last windows to the Seeker" |
| No decoding of a strip that never changes | 1.00 to 1.06: none of 8,080 generated counters is flat for four hours. Real exporters have many, so try it on their data. It is in "Decode nothing of a strip that never changes", and went in "Decode every strip again" |
| Up to 64 windows beyond a series' ends in the list of changes, not 8 | `[1d]` on the aged fleet took 1.5 to 2.5 times as long, since each such window counts its gaps by itself |
| Aligning the sum's stores by a masked first step | 0.99 to 1.00. It was ten lines, and was not committed |
| Go's profile-guided optimization, trained on the same panels | 0.95 to 1.02, for a second build of every dependency |

## Wrong guesses

- We expected the one list to halve the kernel. It saved a tenth of the instructions. Each column of each table still costs about 250 instructions of Go and of set-up before its loop starts, and a series has seven.
- We took the exact sum to wait for split stores. It does not.

## What stands in the way

In a profile of the whole cluster, the flagship is now 40% kernel, 22% finding, copying and verifying, 8% exact sum, and a quarter outside the scan, much of that Linux waking threads. No function has over 8%.
No design that is left would save it over a tenth, by that profile. These are estimates, and none was built:

| Design | Would save | Costs |
| --- | --- | --- |
| One loop that unpacks, scales and sums | 10% | A third version of each kernel for each count of cells, which serves only a plain `sum` |
| One table for all of today | 8% of a live series | Deriving it again each hour, which writes would pay, or a merge of tables |
| Reusing the times of the series before, if it has the same target | 8% on 30 shards | About 4% lost on 402, where neighbours seldom share a target |
| Cells of an hour | A third of a month at 1 h, and nothing at shorter steps | A sixth more bytes of cells |
| Columns for `irate` | Two thirds of such a week | About a quarter more bytes of cells, which every cold week would read |

The first three together would about reach a third for the flagship with AVX2. All of them would not reach a fifth for the aged month, whose series have only 230 points each.
