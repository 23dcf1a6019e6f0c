# Each node goes by its own file of overrides, but for retention

## Problem, and how we knew

A trial as a new user could cap an explosion of series but not drop it, could not block a query, and had no budgets by tenant. Mimir's users keep all that in one file.

## Options

Only the chosen ones were built.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Where the file lives | Copy all of it into the cluster's settings. Two nodes with different files would overwrite each other every 10 s, and a block would need shard 0 to have a quorum, just when the cluster is in trouble | Each node applies its own. Only retention, which stores need, is copied |
| Who may shorten a retention | Any node, with the day of grace as the guard. A stale file on one node would delete data unless somebody noticed within a day | Every query node must have the same value. One may lengthen it, so the two rules cannot take turns |
| Precedence | The file over `fanout settings`. An operator's command in an incident would then seem to work, and do nothing | The command, then the file, then the default |
| The hook for relabelling | A branch in the decoder's loop over series | A `Sink` in front of the request, which other tenants never get |
| Merged series | Compare within a request. Prometheus deals series to requests by their hash, so nearly all merges would be missed | Each node remembers which series was last stored under each changed set of labels |
| Which of two merged series stays | The first. Two nodes behind a balancer would each keep another, and the stored series would be a mix | Neither, while both are sent |

## What it costs

Finding merges is a guess that only refuses. It misses series that never reach the same node, and those beyond its memory. Proof would need the shard to store each changed series' origin,
which is a change of the log and of checkpoints that was not tried.

## Tenants' series as a metric

Shards do not count by tenant, so the metric comes from the count that the limit already uses. If each query node counted, 20 nodes would have the stores do it 20 times.
A node tells the others its count in the message about spent tokens, and that postpones theirs.

## What relabelling costs

`BenchmarkRelabelling`, on a busy machine, three runs each. Nothing was done to make it faster: it is Prometheus's own `relabel`, and only tenants that have rules pay.

| Rules | Decoding a series of 8 labels |
| --- | --- |
| none | 124 to 134 ns |
| one `drop` that matches nothing | 797 to 831 ns |
| `drop_labels` of a label that every series has | 1,760 to 1,917 ns |

Saving the manual's file in 33 other ways found one real fault. An empty file, as a failed export leaves, dropped every override on all nodes at once, and so could shorten a retention. It is now refused unless nothing was overridden.

## Later changes

- Merges are now found by the shard: see [RM1](bug-RM1-relabelled-series-merge-across-nodes.md).
- "Every query node" was one node in a cluster that has only one, so its file could end a retention, against promise 7. A lone node's file now only lengthens one. It warns of a shorter one, and names the `fanout settings` command.
  That command had needed `--tenants`, which left no way back down without them, so it now takes the cluster's only tenant too.
