# Remember a late sender's series, and guess the next row

## Problem, and how we knew

With writes alone on `full`, naming the labels that late series share was 5% of the stores' profile, for a twelfth of the samples. Prefetching for appends was 15%, and the leader's look-ups 5%.
A batch there has 15 series of each target, so there is little to share a cache miss with.

## Changes

`BenchmarkFleet` has such batches, on a shard of 330,000 series. These are ns a sample in three runs, with the builds side by side on a busy machine. Each row is the column that its change acts on.

| Change | What | Before | After |
| --- | --- | --- | --- |
| Prefetch in stages, 256 records at a time, and read usual records in one step | Apply, timely | 156, 197, 205 | 166, 170, 179 |
| Remember which series have a late sender's labels | Apply, late | 311, 332, 462 | 164, 189, 255 |
| Look for the next series in the next row | The leader's look-ups and encoding | 272, 293, 398 | 84, 100, 103 |

The first is within the noise. In the last build, applying took 140 to 155 ns for a late sample and 155 to 183 for a timely one, so a late one costs no more.

A change keeps only the labels that its cell's earlier series share too. So it is enough to know that the new series have those, and the result is the same whatever a replica remembers.
[236](236-read-labels-only-when-a-write-needs-them.md) had turned this down as a gain of 0.1 µs.

The guess needs a sender that keeps its order. After three misses in a row, look-ups are prefetched 64 at a time, as before. That case is tested, but was not timed.

## What failed

Prefetching 256 digests at a time made look-ups slower: 272 to 398 ns, where 64 had given 216 to 258. So the guess gains about 130 ns on the old code, and not 200.
