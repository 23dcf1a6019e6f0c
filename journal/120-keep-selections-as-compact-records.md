# Keep selections as compact records, and price a small scan from one series

This takes up the fixed cost that [076](076-batch-jobs-and-run-tiny-ones-at-once.md) left, and the misses that [108](108-admit-work-on-the-query-node.md) saw.

## Problem, and how we knew

Under `week` on `standin`, preparing scans took nearly as much CPU as running them. 45% of look-ups missed the cache of selections: an entry was charged 320 bytes and its key before its first series,
a store has 13.5 MB for them, and rules come round in a cycle, which is the worst case for evicting the least recently used.

We replayed a minute of the lab's rules, and a tenth of its filtered panels at two steps, to one seeded store of `standin`: a real process with one core and 144 MiB, over TCP, eight calls to a message, with 12 MB
written between messages to cool the processor's caches. Joins were left out, and nothing was written to the store. Of 31,858 calls 38% found no series, and the mean was 25. The scan itself was a fifth of the CPU.

## Options

The machine was busy, and one build took from 73 to 160 µs a call. So three builds ran side by side on one core, as the three replicas, and took messages in turn. Figures are CPU a call in the
second minute, as a share of `e1c09d3`'s in the same run. All builds sent the same partials.

| Build | Share | Runs |
| --- | --- | --- |
| Records, arenas, and fewer series looked at for a price (`f373d14`) | 0.73 to 0.74 | 3 |
| Shards share classes; a small scan is priced from one shard; spans are prefetched (`b88b6ee`) | 0.68 to 0.71 | 5 |
| **Fewer allocations, and no map of classes** | **0.64 to 0.68** | 3 |
| Overlap the three shards' cache misses (`2418fda`) | 1% and 3% less than without | 2 |
| An index so fast that small selections need not be kept | not built: we estimated 3 µs a shard, and a hit takes about 1 | |

Without the scan, by profiles, a call now costs about 0.55 of what it did. Preparing fell from 38% of the old call to 17% of it, and the collector from 7% to 1.5%. Allocations fell from 119 to 74.
On an aged store (31 days, half of the targets replaced each day, 2 GiB) `f373d14` took 0.50 of the whole call, in one run. The wide cases of `BenchmarkFragment` moved by under 8%, either way.

## Choice

A selection or a pairing is one allocation without pointers, under a 128-bit hash of its selector. The replay's then take about 4 MB. Eviction is at random. The limit is 3/32 of a store's memory,
and no longer 24 MiB at most, so that a large store keeps what a month of churn needs.

A price looks at one series for each day of all the series' windows together, and at 16 a shard at most. The replay's mean price stayed at 13.2 µs, and its samples moved by 0.2%. The cost is that one
dense series among a rule's ordinary ones is more often missed, so that the rule runs as if it were tiny. That was always possible among over 16 series.

What is left is flat. Messages, wake-ups and the runtime's monitor are about a fifth of a call. Finding the records, leaving out ended series, the price, compiling and decoding are 4 to 7% each.
Calls that find no series are the largest waste, and only a query node could avoid them.

## What failed

- **A second chance for records in use.** With random eviction it raised a test's hits from about 80% (computed) to 83%, and it made a hit a write.
- **Sharing all classes between shards, by a map.** It added a third to what a wide join allocates. Only selections of up to 32 classes share now.
- **Overlapping the shards' misses** took 30 lines for the gain above, and was removed.

## Wrong guesses

We expected to need a faster index, since misses were slow. But the selections themselves were small, and most of the cache was overhead.
