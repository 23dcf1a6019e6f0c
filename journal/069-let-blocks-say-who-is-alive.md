# Let the blocks say which series are alive, and send look-ups sorted

## Problem, and how we knew

A shard has one index for all of retention, and it knows nothing of time. To prove that a label had no series in the last hour, a look-up visited each series that had ever had it: label names
took 795 ms beside 3.5 million dead series. Scans also checked every id of a selection, with a cache miss for each.

## Options

`go test ./internal/storage/samples -run - -bench Dead`: one shard with 333,000 live series, and 1,167,000 that ended hours before the window, in the same block. Milliseconds, side by side on a busy machine.

| Option | Label names | Jobs | Metric names | Values of the dead label | Names, of the dead job | Its kept selection |
| --- | --- | --- | --- | --- | --- | --- |
| Each series' first and last time (`31fdb5e`) | 88 | 25 | 25 | 56 | 55 | 9.0 |
| **The union of the blocks' directories** (`0daa342`) | 1.1 | 1.0 | 0.7 | 0.9 | 3.9 | 0.6 |
| An index for each day, as VictoriaMetrics has | not built: it repeats the postings of every live series each day, and cannot tell this morning from now | | | | | |

## Choice

Each block's [directory](068-keep-a-metric-together.md) already has a bit for each of its series. We added the first and last time of each 64 ids. The union over the
blocks and heads of a window is then a small superset of the series that are alive in it, and costs the write path nothing. A look-up
walks a label's postings or that set, whichever is shorter, and skips the gaps of the other. Its answer stays exact, since a series still has to show a sample.

A scan filters its kept selection by the same set. If nearly all of a large selection has ended, it is not kept, and is looked up for each window. So the count of series
that a wide query reports, and is priced by, may differ a little between replicas. No answer does. With these thresholds lowered to zero, the fuzzers against Prometheus passed.

Shards used to renew their kept selections when a ninth of their series had been forgotten, which is the same hour for all of them. Each now draws its own share.
AGED

### Sorted runs

Names, values and series travelled as the groups of a partial: a hash table on each store, another on the query node, and then a sort. They now travel as sorted runs, which
the index yields nearly in order, and which merge linearly. With `fanout-lab cost --peers --only 'look-ups|one series'`, in milliseconds of CPU, on a machine with a load average over 100:

LOOKUPS
