# Keep exemplars on the query nodes

## Problem, and how we knew

Grafana's probe for exemplars succeeded, yet none was ever returned, and senders of remote write 2.0 logged errors because none was counted as written.

## Options

| Option | For | Against |
| --- | --- | --- |
| In the log entry, and a ring on each replica (not built) | They outlast a node, and go with their series by themselves | New formats for batches and entries, three copies in memory and on disk, and a fragment on every shard for each panel |
| **A table on the query node that took the write** | The stores and their formats are untouched. A read is one call to each query node | A restart loses that node's share. A deletion must reach the query nodes too |

A deletion tells every query node to drop the exemplars. One that is out of reach misses that. So a read also looks the series up on the stores, but only if one of its exemplars may be older than the last deletion.

Prometheus's ring was not reused: it counts exemplars and not bytes, and one tenant's flood would empty it for all.

## Cost to writes without exemplars

`BenchmarkDecode`, 2,000 samples, old and new in turn, four runs each on a busy machine, in ns a sample. Allocations did not change.

| How an exemplar's symbols are resolved | 2.0 before | 2.0 after |
| --- | --- | --- |
| By the series' code, which is passed a function | 247-255 | 255-259 |
| The same, with a branch in place of the function (`9e2c8f7b`) | 246-248 | 250-253 |
| The same, as one loop without a closure | 246-250 | 250-255 |
| **By six lines of its own** | 246-248 | 246-247 |

The last row was timed with the series' code put back, before those lines were written. Version 1.0 took 208-212 before and 209-210 after.

## Wrong guesses

We blamed first the indirect call, and then the closure. Only leaving the series' loop as it was took the 2% away.

Since [773](773-exemplars-live-in-their-series-shard.md), exemplars are in their series' shard.
