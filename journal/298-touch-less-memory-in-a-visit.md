# Touch less memory in a visit to a shard

This adds to [232](232-what-a-call-costs.md).

## Problem, and how we knew

On [`full`](260-run-full-on-machines.md), a visit to a shard cost about 230 µs, and the aim was 30. Selecting series was a third of that. **The aim was not reached: a visit is now about 30% cheaper.**

A kept selection read the key of every series that was newer than itself, and after each flush it searched a segment. A new selection found each value by a binary search, at two sectors a step.
Rules go to any query node, so a store sees one only every third minute on average. New selections therefore stay common for some minutes after a start.

## Method

A private build of the generator gave each target of `full` one in 134 of its series, aged, with 8 days. Three stores then have the series, jobs and churn that any three have in `full`.
Two such clusters ran at once, one for each build, with all six stores on the same two cores. Each got 417 rules, 74,000 samples and 2 to 10 panels a second. The profile had the same shape as that of `full`.
The machine was busy, and two runs of one build differed by 13%.

## Roofline

A miss of the processor's caches here seems to take about half a microsecond, with its translation (estimated from the profile). So 30 µs allow about 60 misses that wait for each other. Reading ten series takes that many.

## Each change

Seconds of the stores' CPU in a profile of 18 or 28 s, from one pair of runs. The three middle rows share a pair, and are told apart by function.

| Change | Where | Before | After |
| --- | --- | --- | --- |
| Each new series has a *signature* of 16 bytes. The last 2,048 outlive a flush | All reads | 10.7 | 9.0 |
| A label's values get a hash table | `Segment.resolve` | 0.78 | 0.51 |
| A filter for one value has no branch, so its misses overlap | `Segment.filter` | 0.61 | 0.28 |
| A sliding window keeps its volume for ten minutes; first minute | `priceProgram` | 0.22 | 0.21 |
| The heap is moved into huge pages; two pairs | All reads | 9.9, 7.1 | 8.7, 6.4 |

## All together

The second minute of three pairs, with the changes switched off and on. None of 198 checked answers was wrong.

| | Off | On |
| --- | --- | --- |
| A visit, without its messages, µs | 197, 239, 203 | 144, 157, 139 |
| Selecting, s | 2.8, 3.4, 2.9 | 1.3, 1.6, 1.6 |
| Pricing, s | 0.34, 0.36, 0.33 | 0.25, 0.23, 0.13 |
| Applying writes, s | 2.0, 2.7, 1.9 | 1.7, 2.0, 1.8 |
| The stores, less flushes and compaction, s | 17.8, 21.5, 19.9 | 14.5, 16.7, 17.3 |
| Rules' p99, ms | 82, 67, 118 | **124, 88, 153** |
| Writes' p99, ms | 102, 92, 139 | **118, 105, 197** |

**The tails were worse in all three pairs, and we did not find out why.** Both clusters shared their cores, so saved CPU helped both. Moving a page stops whoever touches it, and these heaps were still growing.
But the two pairs that differed only in huge pages had better tails with them: 613 and 489 ms for rules without, and 406 and 455 with.

## Huge pages

A store asks for `MADV_COLLAPSE` only where all 2 MiB are in memory. `MADV_HUGEPAGE` would let the kernel refill what Go has released, and so pass the memory limit (not tried).
85% of the heap was in huge pages after 90 s. The moves took 3% of the stores' CPU in the first minute, and 1% in the second. On query nodes they cost what they gained, so only stores do it.

## What failed

| Idea | Result, from one pair each |
| --- | --- |
| Four goroutines stay with each link, so that fewer stacks grow (`1ce15a8c`) | 15.3 s against 15.4. Removed |
| 1 ms of timer slack | 27% fewer context switches, and no less CPU |
| One thread a store, and 2 ms of slack | 64% fewer switches. Reads cost the same, and a compaction spoiled the total |

## What remains

The profile is flat. Reading samples is 30% of a visit, and selecting 30%. Decoding, vouching, compiling and encoding are 2 to 4% each, and were left alone.
On a query node of `full`, sending calls and merging replies took 4% of the CPU, so replies were not made more compact.
