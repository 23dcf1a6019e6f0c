# 1031: Count a pair's series seldom, and keep long passes out of the cache

## Problem, and how we knew

A store of `medium` had 250 MiB of anonymous memory from one sender, and 636 from a pair. That is more than twice, so we took heap profiles.

| MB on one store | One sender | A pair |
| --- | --- | --- |
| Heads' slots and columns, outside the heap | 126 | 252 |
| Each series' place in its head, its span and its undo record | 52 | 95 |
| The cache of verified sectors | under 1 | 45 |
| The set of identities, by which limits count a series once | 0 | 16 |
| The collector's room, which is about the live heap again | 55 | 178 |

The last three rows came from two passes over all copies. A cut read each one's sender, to put standbys last. And copies took a shard past the size at which it counts its series by job, so it read all their labels in every period of 5 minutes.
Writes wait for both. On `full` from pairs, the count stopped every shard at once for up to 6.5 s, and senders fell 26 s behind.

## What each step gained

The times are for a shard of 667,000 copies, in three runs in turn: `go test ./internal/store/shard -run None -bench PausesOf`.

| Step | Before | After |
| --- | --- | --- |
| A cut finds the standbys from their postings, ms | 82, 80, 131 | 16, 17, 17 |
| The count adds up a hash for each label, and reads rows past the cache, ms | 512, 526, 742 | 176, 192, 205 |
| A store's MiB after those two, in one run | 662 | 643 |
| And the set is dropped if the series are far from their limits when counted once | 670, 653, 680 | 607, 574, 577 |

**The count no longer recurs.** Its result, plus each copy that has become active since, bounds the series for good. A shard counts again only when that bound nears a limit, which is once after a start, and by estimate every ten hours if all of `full`'s targets are replaced daily.
Replicas count at different times, and still agree, since a tally refuses nothing while its limits are distant. This step came after the runs above, and was not timed.

Thinning read each copy's sender from its row too, which was a fifth of a compaction on `full`. It now unpacks that label once. That was not timed again.

## What was not built

| Option | Why not |
| --- | --- |
| Half as many samples in a slot | An estimated 95 MiB less, for twice the flushes, and most instant queries would need a block. A head already shrinks so once it nears its quarter of `--memory-limit` |
| Collect garbage sooner | An estimated 75 MiB less, for CPU. That room is given up anyway near the limit |
| One span and undo record for both copies | They have other times, and a write would have to find the other copy |

So a pair still takes 2.3 times one sender's memory here, and 1.6 times what 0.3.0 took.

## Wrong guesses

- We expected the first two steps to empty the cache of sectors. It still fills, since a few rows in each sector are enough. It is bounded, and queries would fill it anyway.
- The first form of the count hashed every label for lone senders too. `TestCountingSeriesReadsNoOtherLabels` says why it must not.
