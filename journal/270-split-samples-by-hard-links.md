# Split a shard's samples by hard links, and announce the split first

## Problem, and how we knew

[201](201-split-by-a-change-of-configuration.md) split the Raft group, with a model machine. The real machine must divide its series at one log entry, and nothing is applied meanwhile.
Nearly every write touches every shard, so every sender waits for that. The plan in [202](202-what-remains-of-splits.md) had measured 2.8 s just to hash 2 million series.

## Options

`BenchmarkSplit` in `store/shard` times `Bear`, `Shed` and the next entry, after 16 scrapes. It ran once, on four cores. Its shard has no older days, whose tables a child must also open.

| Writes wait, ms | 330,000 series | 2 million |
| --- | --- | --- |
| Flush, hash and link at the split | 439 | 4,562 |
| **An earlier entry has each replica flush and hash in the background** | 67 | 284 |

Both rows hash each distinct label of a segment once, through a table of 65,536 places, and not each label of each series. We did not time that by itself.
The announcement is an entry, and not the topology's arrival, because a shard may split several times in a row, or hours after it was told to.

These were decided by argument:

| Question | Loser | Choice |
| --- | --- | --- |
| How does `Forget` hide series? | Clear their bits in place. A scan that began and ended in between would read some of them under either range | Publish a copy of the bits, with new contents and a new epoch, at once. A status goes by those contents, so the range narrows in the same instant |
| How does the child get its files? | Restore a snapshot, and then forget and flush. That verifies every byte, and a crash in between leaves the parent's state in the child's folder | Link the files under an empty manifest, and commit one manifest that is already the child's |
| What of reads that are pinned before the split? | Both halves drop the undo list, and every running query starts over | The child gets a copy, which shares the full pages ([275](275-read-across-a-split-at-the-old-pin.md)) |
| How is a purge committed? | Block by block. Each commit drops four days' tables of cells, and long queries read chunks until those are made again | All blocks of a cell file together with its successor |
| How does a backup meet a split? | Copy the parent again until the ranges fit | A snapshot names its children, and the backup copies those too. Nothing is copied twice |

A child answers reads from its birth, and the store that leads its parent campaigns at once. With 3 shards becoming 12 on a fake clock, which counts no work, the longest scrape then waited 34 ms.
If the child waits for its turn to campaign, that test fails its limit of 150 ms.

## Purges

We split `medium` (a million series, two days, 67,000 samples a second) from 3 shards to 12. Three stores, two query nodes and the senders shared four cores, and an uncached two-day query ran every few seconds. The builds ran in turn.
The nine splits took 9 to 13 s, no write failed, and past answers kept their bytes.

| | Slowest write, s | Slowest query (0.3 s before), s |
| --- | --- | --- |
| Each half purges at once, and as fast as it can | 1.2, 2.0, 2.4 | 5.5, 3.7, 12.1 |
| **Purges are paced, and wait until the store has made its splits** | 1.0, 1.5, 0.9 | 0.6, 5.0, 1.2 |

We did not measure the two halves of that change apart. A scan that a split overtakes is run again, so nine splits in a row can still hold up a long query.
In one run of the first build, a store's files grew from 1,660 MB to 2,720, and were at 1,834 after 75 s. Two days are one cell file, so that is the worst case.

## What failed

- A store divided its memory by the count of its replicas, and the limit on stored series follows that memory. So the children of one shard lowered the limit of the next. It now goes by their ranges. We found this by reading.
- A child that was being born, or that waited on its future store, said that two of its disks were gone, and advised `fanout recover`.
- News of HA groups waits up to 250 ms at a leader. Logged after a split, it would have given the parent a group that it no longer owns. `Apply` now leaves such news out.
- A backup that began in the moment of a split got 503, since only queries started over. The test of backups in mid-split found that.

`TestSimulationOfSplits` found nothing in 120 seeds.

## Not done

A child that moves before its purge takes its sibling's samples along. A purge decodes and encodes each chunk, where it could copy it.
