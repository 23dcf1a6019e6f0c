# Keep the partial of the series that are not late, and send a large fragment once

Settled partials have since been deleted: see [055](055-run-every-operator-over-small-batches-of-rows.md).

This adds to the memo of [011](011-fused-kernels-and-a-memo.md) and the cache of [016](016-cache-steps-until-a-write-touches-them.md).
[030](030-let-a-late-gap-repeat.md) takes it to short steps and changing sides.
[076](076-batch-jobs-and-run-tiny-ones-at-once.md) removes the cache of fragments.

## Problem, and how we knew

One region's sender is 20 minutes late. For half of the time it writes into a step that dashboards show, and each popular query
computes that step again every 3.5 s. We labelled the stores' profiles by kind of fragment. Those refreshes, for the fleet alone, took
14 to 17% of the stores' time, as much as all the new week-long queries or more. Eleven twelfths of the series that they read had not changed.

A fleet-wide join was the worst: each refresh looked up 2 million series in a side of a megabyte, and sent that side to 100 stores.

## Options

`go test ./internal/eval -run xxx -bench 'Fragment/wide_1(_join)?(_again.*)?$' -count 3`, with one region late, beside a running benchmark.
Nanoseconds a series, for one step:

| | `sum by (region)` | With the join | |
| --- | --- | --- | --- |
| Compute every series | 320 to 407 | 659 to 723 | |
| Remember each series' value (011) | 33 to 41 | 252 to 272 | `dd5b272` |
| **And the partial of the settled series** | **11 to 13** | **43 to 50** | `e26632b` |
| A tighter loop over the remembered values | at most halved, by the profile | no gain | not built |
| Remember each series' match in the side | no gain | about 80, an estimate | not built |
| Give changes labels, and cache the other senders' partial on the query node | as the chosen one | | not built |

For the side, on `standin` under the main benchmark, from `stats=all` of one query asked every 4 s:

| | Bytes between nodes for a fleet-wide refresh | |
| --- | --- | --- |
| Through merging stores, each time | 100 MB | `e26632b` |
| **Its digest, once a store has it** | 0.98 MB, for gathering the side, which is still done each time | `5db29a2` |
| The same, while the late sender writes into the side's own five minutes | 98 to 101 MB | `5db29a2` |

## Choice

A series with a sample at or after a fragment's last step is *settled*: only an out-of-order sample can change what the fragment reads of it, and
the shard counts those. So a store keeps the settled series' partial under the fragment's digest, and reads only the others. It needs no
notion of a sender, no change to the feed, and nothing for each aggregator or for joins. It is exact because merges are ([005](005-sum-exactly.md)).

Labels on changes would also spare the calls, for queries that exclude the late region. But they need the labels of every late sample at
the time it is applied, and a cache of partials beside the cache of values.

**It costs** a quarter of the memo's bytes and up to 8 MiB for fragments. One out-of-order sample voids all of a shard's settled partials, so a
fleet that sends those all the time gains nothing. When no series is settled, just after a step rolls over, a refresh was 1.3 to 1.7 times
as dear as without; that was measured before we removed an allocation from it.

## What failed

The first version never made a partial again. One that was made at a rollover, when every series is behind, stayed useless. It is now made again
once an eighth of the series have caught up.

## Wrong guesses

We took a side to be the same from one refresh to the next. But one scrape in a thousand fails, and among the late region's 2,000 targets
some row probably comes or goes every few seconds. A fleet-wide side then has a new digest, and so neither it nor the settled partial is reused.
Smaller sides, and steps whose lookback the late sender is not in, do repeat. Sending a side as differences from the last would mend the first half of that.

The first benchmark showed the new path slower than the old. Its samples ended at the very step that it asked for, so nothing was settled.
