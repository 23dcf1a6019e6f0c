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
We ran `small --aged` under live writes across the top of an hour, asking every 5 s. The oldest hour disappeared, the cached flagship kept all of its old steps,
and an uncached query took 14 ms on the hour, where it took 5 to 20 before. That run only hid samples; `TestSelectionsOutlastExpiry` also deletes them.

### Sorted runs

Names, values and series travelled as the groups of a partial: a hash table on each store, another on the query node, and then a sort. They now travel as sorted runs, which
the index yields nearly in order, and which merge linearly. With `fanout-lab cost --peers --only 'look-ups|one series'`, in milliseconds of CPU, on a machine with a load average over 100:

| Shape | `31fdb5e` | VictoriaMetrics beside it | `5e747ad` | VictoriaMetrics beside it |
| --- | --- | --- | --- | --- |
| Label names of 8,000 churned series, 3 days | 12.3 | 29.8 | 5.0 | 28.7 |
| 20,000 values of `shipment_id` | 67.2 | 25.8 | 33.5 | 25.2 |
| `series`, those churned ones | 102.9 | 38.3 | 60.7 | 45.3 |
| Label names, an hour of yesterday | 10.1 | 0.9 | 5.7 | 0.7 |
| Jobs, the last hour | 3.3 | 0.7 | 2.7 | 0.7 |
| One series at an instant | 3.2 | 1.1 | 2.4 | 1.0 |

**The aim was to take less CPU than VictoriaMetrics on each of these 20 shapes, and 15 miss it.** Most of them are at the floor of any uncached request, 2.3 to 2.8 ms on that machine:
a query node and two stores must each be woken, where VictoriaMetrics is one process. The two large answers are a third dearer than its. A profile shows
merging, JSON, compression and the collector, and nothing that stands out. One merge of all runs at once, in place of pairs, is untried.
