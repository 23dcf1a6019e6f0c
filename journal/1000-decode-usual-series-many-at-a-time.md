# Decode usual series many at a time, and keep batches in their convoy

This goes on from [860](860-decode-each-distinct-label-once.md) and [851](851-shorten-the-round-and-send-a-convoy.md).

## Problem, and how we knew

[At full size](903-every-row-at-full-size.md) the query nodes' CPU set the dashboards' p99, and taking writes was 59% of it. The aim was to halve that.
A quarter of `slice`, sent to one query node and 24 stores with windows, has the same samples in a request and nearly the same in a batch. Its profile by `perf` had the same top functions.

The handler took about 510 ns a sample there: labels 135, SHA-256 98, snappy 52, splitting 41, and the rest in two dozen small functions. Queues, links and their wake-ups took as much again.

**The roofline** of this design is about 200 ns for the handler. SHA-256 needs 1,800 vector operations for 16 blocks on two ports, and a key has three blocks: 65 ns at the least.
Snappy takes 30 with warm caches. Finding and joining seven labels takes 400 instructions, or 65 ns on a core whose sibling is busy. Dealing and encoding need about 30.

## Options

These are the query node's ns for a sample, kernel included, on 12 stores. Each row adds to the one before. All five clusters ran side by side on four cores of a busy Xeon, for three spans of 30 s.

| Change | ns | Gain by itself |
| --- | --- | --- |
| Before | 799, 765, 704 | |
| **One loop reads up to 32 series into the request's memory.** Label names get exact ranks | 704, 681, 638 | 9 to 12% |
| **A batch is sized as it is sent.** Its delivery is noted while the request is in the cache | 688, 653, 628 | 2 to 4% |
| **Queues reuse goroutines.** Snappy fetches ahead of its output | 664, 634, 597 | 3 to 5% |
| **Floats are dealt in one short loop** | 676, 625, 583 | 2%, which is within the noise. In the first span it was not yet in rounds |

**That is 0.82 to 0.85 of before, and the aim is missed.** `BenchmarkSenders`, with both builds on one core, gave the first change 0.89 for one of 16 queues, 0.85 for unsorted labels and 0.92 for an HA sender, in one run.

A batch had been sized as if every series went by its labels. So one of over 400 samples reserved memory, gave up its seat and left alone, as most do at full size.
On 24 stores the query node's system calls that write fell from 243 a second to 203, polls and replies included. The stores' CPU did not change beyond the noise.

Names such as `prometheus` and `prometheus_replica` share their first eight bytes, which were their order. Every series with both was sorted. The lab's series have no such names, so that gain is in none of these figures.

| Not kept | Why |
| --- | --- |
| First try the label that the series before had in that place | 65 ns against 67 on whole scrapes, and 90 against 89 on one of 16 queues. The loop is bound by its instructions, and this saves few |
| Ten turns in a round, shared by the leaders, for fewer wake-ups | On 90 stores, 2,300 to 2,640 switches a second against 2,520 to 2,730. The cores were 88% busy, so idle threads may have hidden a gain |
| A round of 100 ms, for the writes' p99 | Not run. At full size the p90 was 267 ms, so commits alone took over 100. It would add half to all batches, and still miss 250 |
| A table from a keyed hash of a series' label bytes to its digest | Not built. It would save about a fifth of the node (est.), but each node of `full` would hold 7 GB |
| Hash a first block once for the keys that share it | Not built: 2% (est.), and only for whole scrapes |
| Reuse a batch's array | Not built: 2% (est.). The link may still be writing it |

## What is left

Nothing in the handler but SHA-256, the loop over labels and snappy has over 3% of the node. To halve it takes a digest that is a keyed sum of the labels' hashes, which needs a secret in every index, and one call for a triple's shards.

**All told,** on six stores with windows, side by side for three spans of 90 s, a sample took 2,046, 1,966 and 2,138 ns. Release 0.3.0 took 3,059, 3,028 and 3,246, so that is 0.66, and the aim of 0.6 is missed.
Data was in memory, and the spans cover a quarter of a period of flushes. The stores were not changed: their profile is that of [940](940-wake-less-for-each-write.md), a third of it wake-ups and sockets.

**New series** came at these thousands a second, in turn, on three cores: 117, 129 and 129 with 0.3.0; 204, 196 and 216 by hash; and 159, 166 and 175 with windows.
Windows add the leader's screening (6% of the stores' time), each replica's check of a birth (5%), the counts by key (3%) and searches (1%). No function has over 4%, so nothing was changed.

A request of over 4 MiB, such as vmagent's with long labels, still gets fresh arrays. Remote write 2.0 does not use the new loop.

## Wrong guesses

The first timing of the new loop, in turn with the old, gave 0.65. That was the machine: on one core at once they gave 0.82 to 0.90.
