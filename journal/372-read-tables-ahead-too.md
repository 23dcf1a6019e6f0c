# Read directories, entries and checksums ahead, as data is

This adds to [313](313-overlap-a-readers-misses.md).

## Problem, and how we knew

In the cold run of [`full`](260-run-full-on-machines.md), `madvise` took 5.4% of the stores' CPU and `mincore` 2.2%, while a machine read up to 52 MB a second. Those machines page out cache that is idle.

Only data was read ahead. Directories, entries and checksums came by page faults of 4 KiB, one after another, and so did the entries by which a fragment is priced.
With nothing in the page cache, a week of 336 series took about 900 such faults on one store. `BenchmarkPanels -from-disk` now measures that.

Linux also counts the wait for a page that has just been requested as a major fault. A store took those for evictions, and forgot which pages it has, up to ten times a second.

## Roofline

A batch needs four rounds of the disk, however many files it has: page, first entry, entry and data. Cell files add two before those.
Reading small pages costs the kernel 0.5 to 0.65 ms of CPU a megabyte in requests of 256 KiB, and twice that in requests of 16 KiB (a C program, on ext4 in a virtual machine).

## Choice

Each stage of a reader, and of pricing, now asks the disk for its items in all files and waits once. A table that is all in memory costs one look at a bitmap.
Faults that requests explain make a store ask again only after 15 s.

One store of the aged `slice` (`dense`), with no block or cell file in the page cache. Ranges are of three runs in turn, on a busy machine, in ms.

| Panel | Wall time before | After | CPU before | After |
| --- | --- | --- | --- | --- |
| The flagship | 676-778 | 279-411 | 387-497 | 210-336 |
| A week of 336 series | 73-126 | 36-44 | 44-76 | 33-44 |
| The same, unaligned | 177-243 | 53-73 | 107-137 | 51-70 |
| Their hour | 33-51 | 13-18 | 17-26 | 11-16 |
| Their rate now | 15-23 | 6-9 | 8-13 | 4-7 |

Both builds had the new rule for evictions, so its gain is not in the table. With everything in memory, the flagship takes 1.00 to 1.01 of its former CPU. Without the look at the whole table it took 1.02 to 1.03.

**It costs bytes:** the week of 336 series reads 36% more, since an item now brings 16 KiB. The flagship reads 0.6% more.

## What was not kept

| Option | Result, beside the choice |
| --- | --- |
| Pages of 4 KiB (`14b360ef`) | The flagship took 1.1 to 1.5 times the CPU. The week of 336 series took 0.67 to 0.97, and the other small panels about the same |
| Up to 1 MiB ahead of a scan, in one request | 0.83 to 0.95 for the flagship. But the kernel drops what is beyond a disk's own read-ahead, and a small metric would be overrun by more. Two constants; not committed |
| A huge page at a time, once a scan has read 1 MiB (`622a172a`) | 0.73 to 0.86 for the flagship: a huge page costs only 0.02 to 0.05 ms a megabyte. But it needs 2 MiB of which nothing is cached, and in a cold start small queries come first. We had no measure of it on a machine whose memory is full |

## Wrong guess

We took the cost of `madvise` to be by the call, and meant to merge nearby requests. At least half of it is by the byte.
