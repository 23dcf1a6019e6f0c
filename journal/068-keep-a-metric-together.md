# Keep a metric's series together, and read ahead exactly

## Problem, and how we knew

A store numbers series as they arrive, a target at a time, and blocks were in the order of those numbers. So one metric was strewn over every block, and the kernel
read 8 MiB around each page fault. From a cold disk, a week of one family read nearly all blocks. A real store's week is 48 GB.

## Options

`medium` on 3 stores, so that each has a million series. The stores were stopped, their files evicted with `posix_fadvise`, and the stores started again. Then came the uncached
flagship, beside a small instant query every 20 ms. Its family has 2,153 MB of chunks, in 4,110 MB of blocks. The machine
was shared, with a load average of 100 to 260; two or three runs each.

| Option | Read from disk | Cold | CPU | Slowest small query |
| --- | --- | --- | --- | --- |
| In order of arrival, by page faults (`31fdb5e`; a scan had one core) | 3,910 MB | 5.0 to 6.5 s | 6.2 to 7.3 s | 7 to 12 ms |
| By metric, exact ranges (`716a798`; one core) | 2,147 MB | 6.0 to 7.2 s | 5.6 to 6.7 s | 10 to 18 ms |
| **The same on all cores** (`87d55a7`) | 2,154 MB | 2.0 s | 6.5 to 7.2 s | 11 to 17 ms |
| Also, long stretches are read ahead in huge pages (`3eb3447`) | 2,233 to 2,240 MB | 2.3 to 3.0 s | 9.2 to 10.4 s | 21 to 37 ms |

Here the family is half of all bytes, since only the long families have a week. Where every family has one, it is about a tenth.

## Choice

Flushes and compactions write series in the order of their metric's name, which the index's postings give without a sort. A new head reserves its slots in that
order too. Ids stay as they were, so the log and the index do not change. A *directory* in each block, a bitmap of ids with ranks, leads from an id to its entries.
It adds a little over 4 bytes for each series of a block.

Files are mapped without the kernel's read-ahead. A scan says which series it reads next, and the reader asks for just their pages, of all blocks at once. It waits in a
system call, where Go gives its processor to other work, and not in a page fault, where it does not. A bit for each page says that it is believed to be in memory, so that warm scans make no calls.
When the process takes major faults, all files stop believing that.

It costs this: the kernel fills exact ranges with small pages. In a probe that took 0.5 to 1.2 s of CPU a gigabyte, and its own read-ahead 0.06 to 0.08. So a
cold scan of a family that is half of the disk takes no less CPU than before. A query that names a job and no metric gains nothing.

## What failed

- Huge pages, asked for in the background through a second mapping. They were as cheap as the kernel's read-ahead in that probe, on one thread. In a store with many cores on one file
  only a quarter of the bytes ended up in huge pages, and the scan was slower.
- Populating pages without first asking `mincore`. A cold scan takes major faults itself, so the next, warm one populated everything again: 2.7 to 5.2 s of CPU, and 1.9 since.

## Wrong guesses

We expected half the bytes to take half the time. On this disk the kernel's work for each page was the limit, and more cores were what helped.
