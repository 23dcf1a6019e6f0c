# Let a copy's table carry the merged one, and let Ends watch the leader

**Problem, and how we knew.** Reading [by stretches](720-read-a-pair-by-stretches.md) left a pair's week at 30 times a lone sender's CPU if the lead passes daily, and at 60 times if one scrape in 1,000 fails.
A healthy pair's instant query, which is what rules send, took 3.8 times.

## Tables of the merged series

| Option | Outcome |
| --- | --- |
| Keep each merge's result in memory | Not built. The query nodes' cache already serves repeats, and first reads would gain nothing |
| Only a merged table for each series, exact up to the file's ends | Not built. It depends on the neighbouring days, one of which is still being written, so files would be made again and again |
| The same, less the ends | Not built. Every query would merge from chunks at each file's ends, and a healthy pair would lose by that |
| **Keep each copy's table, and let an uneven leader's carry a merged one for the file's inner times** | Chosen. The ends are read by stretches from the copy's own table. No directory, manifest or other file changes |

Nothing has to drop such a table. A read checks a stamp of the turns and of the rule's version, and leaves out the times in which another block, a head, its pin or another group has a part.
Compaction finds a copy's twins by their digests, since the turns name the senders, and makes the table with the ordinary merging reader.

## Ends that watch

`chunk.Ends` now also follows the last even part of each series. A pair's batch is read from the leaders' copies, and only a series that turns out not to be one stretch is read again by itself.

## What each gained

Milliseconds of CPU for 3,000 series, as in 720. Each is the least of 20, in two runs on a busy machine. The tables change only the week, and `Ends` only the instant query.

| | Week, before | After | Instant, before | After | Hour |
| --- | --- | --- | --- | --- | --- |
| A lone sender | 6.2, 6.6 | 4.8, 5.6 | 1.2, 1.2 | 1.3, 1.3 | 3.0, 3.0 |
| A healthy pair | 8.6, 9.5 | 6.9, 7.2 | 4.3, 4.6 | 1.7, 1.7 | 3.6, 5.5 |
| One takeover, half an hour before the end | 32, 47 | 11, 17 | 4.6, 4.9 | 1.7, 1.7 | 22, 23 |
| A takeover each day | 183, 210 | 32, 43 | 3.0, 3.4 | 1.8, 3.0 | 23, 35 |
| One scrape in 1,000 fails | 364, 439 | 27, 27 | 3.0, 3.1 | 2.7, 3.4 | 6.6, 11 |

Alone on a core, 300 times over, a healthy pair's instant query took 1.38 against 0.74, so 1.9 times. One whose window has a takeover still takes 23.

**What it costs.** For one shard's week of 1,000 pairs, in one run: the blocks take 46 MB.

| | Cell files, MB | CPU to finish the shard, ms |
| --- | --- | --- |
| A healthy pair | 6.8, as before | 758, before 796 |
| A takeover each day | 26.5, before 7.1 | 1,225, before 625 |
| One scrape in 1,000 fails | 12.0, before 8.3 | 1,450, before 840 |

Both senders' tables carry the merged one if both have led, and it is large because the scrapes' phase changes. Thinning should take that into account.

**What is left.** Windows that tables do not suit still merge around each uneven place, at 5 to 8 µs for each series. A series that only a standby has, such as the other spelling of `le`, is merged sample by sample.

## What failed

Real stores differed from the model on five seeds, where `FuzzCopies` had passed on over 200. Two samples that are far apart are even, and their long gap let a stretch reach over the leader's next samples, which then showed twice.
The stories of `FuzzCopies` never changed their pace. A stretch now goes beyond its last sample only if the leader has no later one.
