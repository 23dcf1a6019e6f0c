# Keep the head short and raw, and the index in files

[070](070-halve-the-slot.md) has since halved the slot, and [068](068-keep-a-metric-together.md) changed the order of a block.

## Problem, and how we knew

In `standin`, a store holds three shards of 67,000 series, and 300 stores share 125 GiB with their blocks. That leaves
about 100 MB a store: 500 bytes a series, garbage included. Prometheus's head, given one such shard for an hour, held
2,010 bytes a series of live heap. Meanwhile every rule, and the tail of every cached query, reads the newest samples;
one region writes 20 minutes late; and replicas must agree on every duplicate and conflict, whatever their files.

## Options

One shard of 67,000 series of the synthetic fleet, an hour of scrapes, written in an order unrelated to their ids. One
core of an AMD EPYC virtual machine that was shared, with a load average from 5 to over 200, so times are rough; the
rows of one table ran side by side or in turn.

The head, three runs each; commit 1da0438, `go test ./internal/samples -run - -bench Candidates -benchtime 1x`:

| Option | Memory a series | Append |
| --- | --- | --- |
| Prometheus's head, without its log | 2,010 bytes of heap, 942 of them before the second sample | 1,120 to 1,280 ns |
| **A slot of 20 raw samples, cut every 4.5 minutes** | 256 bytes off the heap and 23 to 28 on it; 90 of index in the page cache | 176 to 189 ns |
| A compressed head of an hour or more | not built: each read of the last minutes would decode, and the log would be that long | |
| A time-major head, whose rows are mapped as they fill | not built: an estimated 20 MB less a store, but a narrow read touches more pages | |

An append, `-bench Write`, two to four runs each. Only the chosen row was committed:

| Option | ns a sample |
| --- | --- |
| Plain | 234 to 276 |
| Huge pages under the slots | 229 to 241 |
| Loading a batch's slots first | 164 to 208 |
| **The same, and touching new memory before reading it** | 173 to 180, where the row above took 187 to 208 |

Finding a series by its labels, with the processor's caches emptied; `-bench Lookup`, three runs each:

| Option | ns a key | Commit |
| --- | --- | --- |
| A hash table, then compare the labels | 1,150 to 2,310 | 76c6d75 |
| **The same, a step at a time for 64 keys** | 880 to 1,480 | 76c6d75 |
| Trust half a SHA-256, and compare nothing | 980 to 1,200 | 01a032a |

## Choice

The head holds what *arrived* since the last cut, not a range of time, so a late region and a backfill are nothing
special. Floats in order go to a slot without a lock; all else spills to the heap. A cut takes 0.8 ms of the writer's
time, and is also the checkpoint that lets the log go. Blocks never cross a UTC day. Within a day they merge by size, so
there are a handful; when a day has been quiet for an hour or so it becomes one.

Each series' first and last time is kept beside the blocks. It lets nearly every append skip the search for a duplicate,
and it is all that retention reads, so replicas forget the same series at the same entry.

The index is a few immutable files, read in place. New series wait in a plain list until the next cut. A selection walks
its shortest postings: 2.3 to 4.8 µs for one metric of one job (87 to 210 series), 31 to 35 µs for a metric's 6,615.

It costs rewriting: 50 to 70 ns a sample to flush and 70 to 110 to compact over the first hours, more as the day grows.
A block fresh from a cut takes about 100 bytes a series, over 5 a sample, until it merges. A window of some minutes
spans a head and a few short chunks, which is why [011](011-fused-kernels-and-a-memo.md) keeps a memo. Series scraped
much faster than most of their shard spill, and histograms always do; a fleet of mostly native histograms would reopen
this.

### It levels off

`medium` on 15 stores has `standin`'s 200,000 series a store. `fanout-lab write --late-region`, no queries, five cuts a
shard; the mean of the stores, and the largest:

| Minute | 1 | 5 | 9 | 13 | 17 | 22 |
| --- | --- | --- | --- | --- | --- | --- |
| Anonymous memory, MB | 75 (77) | 78 (81) | 78 (80) | 79 (82) | 79 (80) | 81 (84) |
| Log, MB | 6 (6) | 28 (28) | 50 (51) | 55 (56) | 60 (62) | 54 (56) |

Sampled every 15 s, no store passed 87 MB, and from minute 12 the log went between 52 and 67. Then other work ran the
machine out of memory and writes stalled for minutes; while they caught up, one store reached 106 MB.

### At real density

`fanout-lab seed --dataset medium --stores 3 --history 30d` gives each store a million live series, 1.36 million in all,
and 21 billion samples in 14 GB. The folder was in memory, so none of this shows a cold disk. The whole cluster and its
writer had two cores of a busy machine.

| | |
| --- | --- |
| Anonymous memory, idle | 33 MB |
| Under 66,000 samples a second | 330 to 395 MB; at most 656 in four minutes, which began with a backlog |
| All three stores started, with an empty log | 0.9 s |
| The same with minutes of log to apply again | 3.9 s |
| One store from `SIGKILL` to ready, under writes | 0.9 to 2.3 s |
| The flagship, 7 days (`fanout-lab cost`, 20 steps checked) | 11.4 ns of CPU a point; 18 to 30 in the first four runs |
| The same over 29 days (not checked) | 11 to 16 ns a point |

## What failed

Huge pages changed nothing that we could see. The digest turned five cache misses into two, but SHA-256 itself took
300 ns, so it only drew level with comparing the labels, and would have made the index a fifth larger. [080](080-name-a-series-by-its-digest.md) chose it after all, for the bytes between nodes.

Of six bugs planted in the store, two got past its tests: a flush that overlooks a compaction which ended meanwhile, and
dropping a block whose last sample is exactly at the retention floor. Each now has a test.

## Wrong guesses

- We expected appends of tens of nanoseconds. They wait for memory: a shard's slots are 17 MB, a miss took some 300 ns
  here, and atomic stores keep one append from overlapping the next. At `standin`'s four million appends a second,
  175 ns is 0.7 of a core.
- We expected a lookup to cost a hash and a comparison, about 100 ns. In a running store it was 1.2 µs, more than
  appending the sample on all three replicas.
