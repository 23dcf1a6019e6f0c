# Keep tables of cells in files of their own, which span four days

## Problem, and how we knew

The tables of [118](118-keep-a-table-of-cells-beside-the-chunks.md) lay in each block and ended at each reset. In a profile of the flagship, about 40% of the CPU went to finding and verifying a series in
each block. Selectors, gauges and windows of over an hour had no tables at all. With half of the targets replaced each day, a fifth of a month's scan searched directories for series that they lacked.
Instant queries over days verified every chunk of their window, and were 12 to 17% of the stores' CPU under `people` and `day`.

## Options

| Option | Verdict |
| --- | --- |
| Columns in each block | Not built. A prototype gave 0.53 of the CPU, against 0.37 with tables that span blocks |
| Tables in the blocks, and long ones beside them | Not built: the past days would have both, so the data would grow |
| A file that covers a range of time | Not built. A late sample inside the range makes it wrong, and once that is merged nothing says which series it was |
| **A file that names its blocks, and is dropped with any of them** | Chosen. Blocks never change, so it cannot fall behind. Backfill, retention, snapshots, backups and a split by hard links need no code of their own, and blocks keep their format |
| One file for all of today's blocks | Not built. It would save a live flagship about a fifth, but be derived again each hour: some 60 ns for each sample (estimates) |

A reader verifies a table whole. With periods of *P* days, a week reads 6.5/*P* + 1 tables and on average *P*/2 days too many. By our estimates the CPU is about even from 4 days to 8,
but from 5 days on a week would read more from a cold disk than it used to. So *P* is 4.

A file is always derived from chunks, and never from an earlier file. A sample is then tabulated about seven times in its life, at 5 to 6 ns each (`BenchmarkTabulate`), where it took about five times 2.2 ns.
That adds some 30 ns to the 1,300 that a follower spent on a sample, by count: we did not time it under writes. Compaction also reads each day's blocks about three times more.

A table is one more kind of piece to the `Seeker`, beside runs and loose samples. So the code for windows that span tables went away, and all functions of a window's edges read tables.
`Ends` reads them for the blocks in the middle of a long window.

A *finger* remembers the page, or the gap between two pages, at which a directory's last search ended. Ids ascend with a series' birth, so a file's dead and unborn series lie in a few gaps, and cost a comparison each.
That needs no look at the spans, which would be a miss of the cache for each series.

## Result

CPU of all processes in ms, for uncached queries on `medium` (seed 47) with 30 stores, on a quiet AMD EPYC of 32 cores. Each figure is the range of three runs, in turn with `f3fbc21`; a run is the median of three queries.
All answers had the same bytes, but for a month's first 20 steps, which retention moves and which were not compared. Turning AVX-512 off changed neither build's times, so we take the first two columns to be AVX2's.
The new build has [222](222-sum-rises-in-32-bits.md) up to its AVX2 kernels, and the other changes since 0.1.0.

| Query | 0.1.0 | Now | Share | In plain Go: 0.1.0 | Now | Share |
| --- | --- | --- | --- | --- | --- | --- |
| Flagship | 1,856-2,068 | 1,003-1,046 | 0.54 | 2,246-2,334 | 1,816-2,036 | 0.85 |
| With `[10m15s]` | 1,675-2,179 | 1,108-1,154 | 0.64 | 2,195-2,252 | 2,081-2,253 | 0.98 |
| A gauge's week | 107-143 | 73-95 | 0.69 | 126-134 | 78-84 | 0.61 |
| One cluster's week | 99-103 | 57-64 | 0.60 | | | |
| Counters with fractions | 111-129 | 78-82 | 0.65 | | | |
| `[1d]` over six days | 4,217-4,711 | 3,185-3,208 | 0.72 | | | |
| Instant, `[3d]` | 528-566 | 273-296 | 0.53 | | | |
| Aged: the flagship over 30 days | 9,603-9,874 | 5,221-5,353 | 0.54 | 11,223-11,798 | 8,915-9,085 | 0.77 |
| Aged: 30 days at a step of an hour | 9,706-10,519 | 6,692-7,013 | 0.67 | | | |
| Aged: instant, `[29d]` | 8,345-8,700 | 1,401-1,442 | 0.17 | | | |

With AVX-512 the gain is smaller, since 0.1.0 had vector code for that. These are medians and ranges of five queries in turn, on four cores of a busy Zen 5 (seed 5), with the same bytes in every answer:

| Query | 0.1.0 | Now | Share |
| --- | --- | --- | --- |
| Flagship | 931 (703-1,133) | 684 (638-811) | 0.74 |
| With `[10m15s]` | 1,061 (1,000-1,132) | 854 (719-882) | 0.80 |
| A gauge's week | 120 (85-159) | 61 (53-64) | 0.51 |
| Counters with fractions | 74 (65-89) | 74 (53-79) | 1.01 |

The new build then opened 0.1.0's folder. It gave the same flagship while it derived its cell files, and the same answers afterwards.

The aims were a third for the flagship, 0.4 for its twin, a half for the gauge, and a fifth for the aged month. None is met; 222 says what is left.

The data went from 0.92 bytes a sample to 0.90, although gauges now have tables. From an empty page cache, the flagship on six shards read 126 MB where it read 150, and took 0.41 to 0.47 s where it took 0.49 to 0.60
(three runs of `BenchmarkPanels`, with its start-up and one warm scan).

## Not built

- **A column for `irate`,** with each cell's last rise. It would be as large as the bridges, about 0.03 bytes a sample (estimate), and so make the data larger than 0.1.0's.
- **Cells of an hour.** At a step of an hour, unpacking the cells was a third of an aged month's scan, and verifying them a seventh. So they could at best halve it.
- **Least and greatest values** for `max_over_time`.
