# Overlap a reader's misses, hide pinned samples in the batch, and read ahead of a scan

## Problem, and how we knew

Profiles of 12 of the 402 stores of `full` looked unlike our benchmarks. Scans were 26% of a store's CPU, but kernels and sums only 6%. The rest was mostly waiting:

| Share of the store's CPU | Where |
| --- | --- |
| 6.5% from cold | `mincore` and `madvise`, for about two pages at a time |
| 2.3 to 3.1% | Lines of directories and entries. A shard there has one request counter in 75 ids, so each lies on a page of its own, which took a search of the file |
| 1.5 to 3.9% | The undo list. And in an overload pins are old, so most series had a hidden sample, left their batch, and were read again one by one |

The roofline is the misses that depend on each other: page, first entry, entry and data, or about half a microsecond for a whole batch of a few series, if all files and series overlap. They were taken one after another.

`BenchmarkPanels` now has such a store (`dense`), one that takes writes (`live`), `-evict` for cold caches, and `-pin-age`.

## What each change gains

Shares of one store's CPU, taken as in [312](312-read-a-counters-tables-as-one.md). The three kinds of vector code gave about the same. None of this was timed on `full` by itself.

| Change | Panel | Share |
| --- | --- | --- |
| A bitmap in memory of each file's pages, which replaces the fingers' gaps of [221](221-keep-tables-of-cells-in-files-that-span-days.md). Each stage prefetches for all series and files, and takes in whole sectors, their checksums and undo records | A few hundred series, cold caches: week, hour, now | 0.89 to 0.93 |
| | Instant, `[6d]` | 0.87 to 0.90 |
| | Fleet-wide weeks and hours | 0.97 to 1.05 |
| Take hidden samples out of a series' head inside `Ends` | The fleet now, at a pin of 1 s; 5 s; 20 s | 0.96; 0.75; 0.61 |

The bitmap takes 16 bytes for each 4,096 ids of a file that has been read, which no budget counts: 8 KB for two million ids.

A scan that has just read 64 KiB or more now gets as much again, up to 256 KiB, and one `mincore` covers 256 KiB. From an empty page cache, the flagship on six shards took
0.46 to 0.51 s where it took 0.60 to 0.86, and 0.23 to 0.30 s of the kernel's CPU where it took 0.37 to 0.49. It read 98 MB against 97. These are three runs in turn, with the benchmark's start-up, one warm scan and most of 312.
One cluster's week, a gauge's week and the fleet's hour read within 1 MB of what they did, in the same time.

## Wrong guesses

We expected a month of churn to gain much from lists of only the tables that exist. It gained 2%: the fingers had already made a dead series cheap.

## Not built

Verifying only the lines of a chunk that are read. A series of 70 bytes still costs a sector of 1 KiB, but that needs a new format of block.
