# Read across a split at the old pin, and route by what replicas report

## Problem, and how we knew

[202](202-what-remains-of-splits.md) planned that a query which meets a split starts over. But a cluster that doubles makes as many splits as it has shards, within seconds,
and every query reads every shard. A query of one second would start over until the last split, and four pins are all that it gets. All three replicas also split at about the same
time, so a scan that a split spoils would be spoiled on each in turn. We saw both by reading the plan, and did not build that design.

## Options

| Question | Not chosen, and not built | Choice |
| --- | --- | --- |
| A query's shard splits | It starts over. Or the query node asks the child too, which changes the set of shards in mid-merge | The store answers for the old range with the parent and its children, all at the old pin, and names only the parent. The child has a copy of the undo list for that. The query starts over only if the child has left all those stores |
| A scan is under way at the split | Another replica is asked | The store runs it again |
| How a call names its range | 16 bytes of hashes | The number of the shard's children, in one byte. Within one history that says the same |
| Who tells a query node of a split | Its topology, which may be late, and does not say whether the split has been made. Or receipts, for writes | Only reports. They carry births while the poll shows that the node lacks them, so they do not grow with each split |
| What a child's record starts from | Nothing, as at a restart. The seal and `Heard` would go back, and the cache with them | All that was heard of the parent, which is from before the split |
| Who vouches for a child's history | The stores that the topology gives it, which may all be empty still | Its parent's history, if the child comes straight from that |

The cache needed no change: its versions are stamps, and a child goes on in its parent's. A watermark is a sum over shards, so a child can only raise it.

## What it costs

Reads wait from the first report of a split until one replica of the child has been polled, which is one more round trip and up to 25 ms. Until a second replica has split, both shards have one.
Two query nodes that have heard of different splits do not work for each other, for up to a poll. A backfill also needs the replicas of its shards' ancestors:
one that lagged behind a split would still answer for the child's sealed history.

In `TestDozensOfSplitsInARowFailNoReadOrWrite`, 27 splits under four kinds of read and a writer fail nothing, on a node that never gets the topology. Five planted flaws fail those tests.
The same traffic also passed 40 runs in which a store was paused or stopped in mid-split.

With real processes on four cores, `small` on six stores went from 6 shards to 36 in 3 s, under 300 dashboard queries a second, rules and writes (one run). Nothing failed, no query began again,
and 125 checked answers were right. The p99 of those ten seconds was 0.8 s, against 0.05 to 0.1 s before and after, and no sender was over 1.6 s behind.

## What failed

At first any replica that descended from the parent's history could tell of a split. A test showed that the child of a forked, outvoted parent descends from it too, and took the true parent out of the view.

## Wrong guesses

We expected the split to be what writes wait for, but it held them for under a second. A child that moved straight afterwards held writes and strong reads for 2.1 to 2.9 s, in about half of the runs.
We blamed handovers. In fact the empty replica on a new store had polled the child's holders while they were being born, found none running, and skipped up to 272 terms. As a learner it then deposed the leader.
A replica that is being born now counts as silent in a poll, and eight runs of eight stayed under 2 s.
