# What a sample still costs

## The aim and the result

The aim was 1.5 µs a sample for three copies, 15 bytes to disk for each copy, and new series four times as fast. The roofline is about 0.5 µs.
[The benchmarks](1070-the-figures-before-0-4-0.md#writes) have the result of entries [236](236-read-labels-only-when-a-write-needs-them.md) to
[239](239-wait-for-a-burst-of-new-series.md). CPU and new series miss. The bytes hold on a new cluster. With 100 minutes of history they were 18 to 21, and a
day's long merges and cell files add more.

One run of the same script on four shared, busy cores with AVX-512 compared Fanout with Debian's VictoriaMetrics 1.79, which keeps one copy:

| | Fanout, three copies | VictoriaMetrics |
| --- | --- | --- |
| CPU for a sample, µs | 4.4 | 4.3 |
| Bytes to disk, each copy | 13.5 | 24 |
| Anonymous memory, each copy, MiB | 272 | 678 |

Fanout took 106,000 new series a second there. The peer's burst ran beside a compiler, so it does not compare.

The log's share of the bytes fell from 7.5 to 4.5 by short records, which leave out a scrape's time and give an id as a step.

## What stands in the way

This is the profile of a store that led most shards, over 270 s and 17.9 million samples, in ns a sample. It was taken before the sort that
[238](238-flush-full-slots-into-the-short-block.md#wrong-guesses) tells of was removed, which is 60 of the flushes.

| Part | Before | After |
| --- | --- | --- |
| Applying | 510 | 310 |
| Flushes and merges | 460 | 280 |
| The leader's look-ups | 180 | 215 |
| The rest: Raft, syncs, messages, waking threads, the collector, polls | 670 | 610 |

**The rest goes by batches, not by samples.** With three shards the pacer seldom holds a batch back, so each request becomes three entries, each with three syncs and half a dozen
messages. On all four nodes that is about 2 µs a sample at this rate (est.). Spacing batches 6 ms apart, not 2, should save up to 1 µs on `slice` (est.). It was not done, since a sender
with few requests in flight would lose two thirds of its throughput.

Applying and look-ups wait for memory: four or five cache misses for each sample on each replica, and three more on the leader. One record for each series, with its span, its slot
and its newest undo record, would make the first two.

A log also ends a segment at 16,384 records. With over 250 entries a second on a store, that forces flushes early again. A cluster with many query nodes may get there. It was not measured.
