# Cut shorter retentions out of shared blocks

## Problem, and how we knew

A trial as a new user found that 13 months of history cost five times what 30 days do, though teams need that long for only a few series.
`fanout settings --tenant X --retention` got 400. The hard part is not the disk: an answer must never have some shards' part of an hour, while a setting
spreads, after a raise, or after a restore of some shards.

## Options

None but the last was built, so the others' costs are estimates.

| Option | For | Against |
| --- | --- | --- |
| A set of blocks for each class of retention | Expiry drops files | A change of a filter moves series between sets, and rewrites all history. Each read opens the blocks of each class |
| One `expiry` for each class in each shard, with floors in each report | Reuses what there is | Classes change with the filters, so floors of different versions cannot be compared |
| Shard 0 makes cuts in `Apply`, as it does floors | No query node is needed | A cut must spread, so it raises the settings' version. A restored shard 0 would then overtake the others' version, and they would obey cuts of a retention that had been raised |
| **The read brings its horizon. A cut is an ordinary change of settings** | All shards hide the same by construction. Cuts and raises are in one order | Each fragment carries its tenants' horizon |

## Choice

The shard's own expiry stays as it was, and goes by the longest retention. Package `retention` has the rest:

- A read carries the present horizon and the cuts, for its own tenants only. A shard hides the horizon, what it has deleted, and the cuts that it has not heard of. It refuses a read that does not know of a cut which it has obeyed.
- A cut applies to the samples that a shard had when it obeyed. That lets a backfill after a raise refill the times, by the same `Reopen` as before.
- Cuts are whole UTC days, so a block loses whole series, and the existing purge does the rewriting.
- A query node proposes a cut only when every shard has the same version of the settings.
- A view keeps one floor. A series with a later one is read through a derived view, so tables, stretches and pins needed no new case.
- The cache compares two horizons time by time, and drops only the steps between them. Dropping all steps before the latest floor would have had one filter of a day cost every 7-day dashboard six days each hour.

It costs a day of grace that starts again whenever the set or the order of the filters changes, since two such horizons cannot be compared one by one.
A restore of one shard after another cannot undo a cut: all must be restored together.

`TestShorterRetentionsLoseNothingEarlyAndShowNothingInPart` is the model: for each sample, since when it has been outside its retention.

## Measured

The stores' CPU for `sum by (region) (rate(http_requests_total[5m]))` over six days of `small` (8,000 series), uncached, on three busy cores. Each figure is the mean of 20 queries, and the rows were run in turn, three times.

| A filter of 2 days | ms |
| --- | --- |
| none | 35.5, 36.5, 38.5 |
| that matches nothing | 43, 45, 42 |
| that matches one job of eight, by a regular expression | 61, 56, 59 |
| that matches one status of five, so that neighbours differ | 67, 68.5, 68 |

That is more than the test of labels explains. It was not profiled. The likely causes are that a table of cells hides nothing, so the windows at a floor are read again from chunks, and that the reader is aimed anew at each change of floor.
Such reads are cached, but for an hour's steps, so it was left.

On one shard of `small`, a cut that retired 61 of 132 million samples took 1 ms in `Apply`. The purge then took the disk from 110 to 66 MB within 2 s, with its three cell files kept, and the samples that were left were those that had shown before.
