# PX3: the fixes overload the one-machine set-up (mended in part)

**Showed.** `scripts/measure.sh one-machine --late-region` at `5f37f83` refused 3.5% of dashboards and 9.6% of rules, against 0.4% and none at `b2dd656`. The stores took 27.1 cores, not 23.5.

**Cause.** Verifying every read (D2, DX3). A rule reads a few bytes of several tables for each of a few series, and paid for fetching 4 KiB from memory for each.
These are the stores' CPU seconds in 35 s of `week` on `medium`, with the late region, 150 panels and 104 rules a second, and `--memory-limit 144MiB`. Each row is one pair of runs, side by side on a busy machine,
where the same build differed by up to 15% from one pair to another:

| | | |
| --- | --- | --- |
| `f716936`, before D2, and `6a3ff02` | 30 | 48, of which checksums 12 |
| `f716936`, and DX3's copies of 4 KiB sectors | 34 | 61 |
| `6a3ff02`, and `97f792b` with the fix below | 51 | 45 |

The other suspects were not guilty there. Between `f716936` and `6a3ff02` the steps computed, the fragments sent and their price differed by under 2%, so Q9 and its ratios added no work. Query nodes took no more CPU.

**Fix.** No check is weaker.

- A block's tables have a checksum for each 64 bytes (`mapped.Table`), which is computed as the line is copied. They no longer go through the shared copies, which they had thrashed.
- Sectors are 1 KiB. Each checksum is of the body up to there, so a run of up to 8 KiB is still verified by one call.
- The late samples of an entry read their labels through one view.

**Test.** `TestOneSeriesCostsAFewLinesOfABlocksTables`, `TestATableVerifiesTheLinesThatItReadsAndNoOthers`, `TestAReadVerifiesAllOfItsBytesAndFewOthers`, `TestTheLateSamplesOfAnEntryShareAView`.

**Cost.** All four formats of a shard's files have new versions. Checksums are 0.4% of a file, not 0.1%, and are in the heap while it is written. A block's tables grow by 1/16.

**What stays** (`TestKnownTheWeekMixHoldsOnOneMachine`, which runs [only when asked, on a large machine](../test/known/README.md)). In [one run of each](175-keep-one-set-of-figures.md#what-the-correctness-fixes-cost) on the same machine, `358a0eb` refused 0.86% of dashboards
and no rule, with 25.5 cores of stores; `b2dd656` refused 0.17%, with 21.1. With a zone paused, p99 was 1.12 s and 698 ms for dashboards, and 1.62 s and 529 ms for rules. Stores also take 7 GiB more in all.
At `eddafdf`, on another machine, rules' p99 was 1.15 s with a zone paused, and the kernel then killed both query nodes for want of memory, of which the data took 95 of 125 GiB. Whether the fixes took the last few GiB, or tests that ran beside it, was not found out.
An earlier, shorter run was profiled, on a machine without AVX-512, with the tables' lines but still with sectors of 4 KiB. Of the stores' CPU, 10% went to those lines, 10% to copying and verifying chunks and cells, and 6% to copies of the index.
The first two include misses of the processor's cache that any read would have. All refusals came from the query nodes' queues for the stores: 30,586 reads in that of instant queries, 13,525 light ones, and 5,662 heavier ones.

**Tried.** Sectors of 512 and 256 bytes alone gained nothing: looking up the shared copies then cost what copying had. Half as much room for those copies saved no memory that could be measured.

Three smaller changes were then measured at `fd3a46f`, and none was kept. These are the stores' CPU seconds in 20 s of `week` on `small`, with the late region, 100 panels and 150 rules a second,
and `--memory-limit 144MiB`. Each column is three clusters side by side on four cores:

| | | | | |
| --- | --- | --- | --- | --- |
| unchanged | 12.5 | 12.5 | 12.1 | 12.9 |
| a table keeps two lines, since an item is often read with its neighbour | 12.0 | 12.2 | | |
| that, and prefetching whole sectors and their checksums, not the parts of a chunk that a decoder wants | 12.2 | 12.0 | 12.8 | 13.1 |
| both, and prefetching a batch's lines of tables | | | 12.2 | 12.9 |

Unchanged, 8% went to lines and 8 to 11% to copies of chunks and cells, of which their checksums were under 3%. The rest is mostly waiting for memory, and much of what the changes saved there went to the prefetches instead.
About half of those copies were of cells, which are read whole, so verifying less of a chunk could save at most about 4% here. `medium` was not tried again.

**Not tried.**

- A chunk is copied whole, even for its last five minutes. To verify only what a decoder touches would change every decoder.
- The load's rules are instant queries over HTTP, which can be refused as those of the built-in ruler cannot. Making all other work wait for them would let any client starve the dashboards.
- Prices do not include verifying. Higher ones would move long rules to a slower queue, and add no capacity: windows follow the stores' delay, and not the price.
