# Ask a query's owner for the missing steps only, and stop widening gaps

[109](109-let-a-computation-outlive-its-clients.md) has changed this.

This changes the peer fill of [016](016-cache-steps-until-a-write-touches-them.md), and removes the tiles of [030](030-let-a-late-gap-repeat.md).

## Problem, and how we knew

Both were built when the newest step was expensive and stores kept partials. Stores keep none now, so each had to earn its place again.
A review had also found faults in peer fill. Every refresh moved the whole table. A short range replaced a long entry. A result too large to cache was computed twice.
And one node owned every fleet-wide panel of a metric.

## Options

`medium` on one machine that others kept busy, from an empty cache: `fanout-lab load --rule-rate 50 --writes long --fault none --seed 7 --warm-up 40s --duration 40s`.
One run each, so compare the CPU and the counts, and trust no difference of a tenth. A variant is the chosen build with the one change that its row names.

| `--mix day --incident none --rate 300`, two query nodes | Shards asked | Stores' cores | Query nodes' cores |
| --- | --- | --- | --- |
| As it was (`0d5d136`): whole tables move, and gaps are widened | 463,800 | 4.98 | 1.03 |
| **The owner is asked for gaps, which are not widened** | 473,370 | 4.61 | 0.96 |
| The same, with gaps widened to five minutes | 456,480 | 5.18 | 0.97 |
| The same, with no owners | 547,080 | 6.77 | 0.86 |

| `--mix week --rate 300`, six query nodes, `a4a3f91` | Shards asked | Stores' cores | Query nodes' cores | Requests that reached stores |
| --- | --- | --- | --- | --- |
| **With owners** | 184,260 | 3.26 | 1.43 | 25% |
| With no owners | 287,310 | 6.75 | 1.58 | 49% |
| For comparison, two query nodes with owners (`0d5d136`) | 186,480 | 2.91 | 0.91 | 24% |

| `--mix day --incident none --rate 200`, two query nodes | Shards asked | Stores' cores |
| --- | --- | --- |
| **The late gap and the newest steps in two fragments** | 347,220 | 4.18 |
| One fragment, from the first gap to the last | 267,270 | 4.07 |

## Choice

Owners stay: with them, the stores are asked no more by six query nodes than by two. But peer fill is now just another way to compute a gap. The cache calls back for the steps that it lacks,
and the callback asks the owner, which returns a table and its version whether or not it keeps them. So the cache no longer exports or imports anything, and the first three faults went with that code.
The owner follows from the first cached subexpression, so quantiles of one sum share a node, and other groupings of that metric spread out.

Widening is deleted. Of more than three gaps the nearest are joined; before, everything from the first to the last was computed. Always joining them is a draw here, and would lose beside an old backfill.

A node whose folder is lost no longer refills from a neighbour. It computes the queries that it owns, which are one in twenty with 20 nodes, and [085](085-keep-the-cache-on-disk-with-its-timestamps.md) covers restarts.

## What we left alone

A query node's profile under `week` at 600 a second (`7688534`): JSON and gzip 31%, system calls 12%, computing and merging misses 10%, planning 7%, copying entries 2%.
In every run the stores took over twice the query nodes' CPU.

| | Why |
| --- | --- |
| A cache of responses | It could save 0.5 of 6.3 cores at most. See [018](018-huffman-only-responses.md) |
| Saying which series a late write touched | A late region has series of nearly every job and metric. Only dashboards filtered by region would gain, a tenth of the mix |
| Keeping rules out of the cache | All updates of entries are 2% of a node. Rules of one group share subexpressions through it |
| A cache of joins' build sides | A refresh gathers the side for its gaps only, and no function of the join showed in the profile. A side far larger than its query's filter would reopen this |
| Unaligned ranges | Their steps never come twice, and may not be moved |
| Joining gaps by the stores' price | Untried. Small queries should gain what the third table's count shows, without the loss for large ones |

## Wrong guesses

We expected to delete owners, since the newest step had become cheap. It is cheap for each series, but a fleet-wide panel still reads all of them, on every node that is asked.
