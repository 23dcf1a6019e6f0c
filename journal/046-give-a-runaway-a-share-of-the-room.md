# Limit active series, and give a job or a metric a share of the room that is left

## Problem, and how we knew

`--max-series` counted every series within retention, and everybody's together. On a store with a million live series, one sender that offered 100,000 new ones a second filled it.
An innocent new metric was then refused too, and would have been for 30 days. No alert came first.

The new limit has to fall on whoever caused it even if the operator sets only `--max-series`. Replicas must agree on every refusal, however they came by their state. And the counts must stay small,
whatever names are sent.

## Options

Only those in bold were built. The other figures are arithmetic.

| Whom to refuse | |
| --- | --- |
| A fixed share, such as half, for each job and metric | In a shard that is already half full, a runaway fills the rest |
| A limit by job and one by metric, alone | A job that runs away with `http_requests_total` closes that metric to every other job |
| **A share of the room that the others leave** | The dynamic thresholds of Choudhury and Hahne, from switch buffers. Half for one metric of one job, two thirds for a job or a metric. Some room is always left |

| How to count | |
| --- | --- |
| Exact maps | Grow with the names: three entries for each series of a hostile sender |
| The largest few names | Which those are depends on the order of arrival, so they would have to be in the checkpoint |
| **Count-min sketches, built from the index** | 960 KiB, and the same in any order. Built only once a limit can be two thirds used, which at the default is from 666,000 active series in a shard |

| What is active | |
| --- | --- |
| A series with a recent sample time | Needs no new state, but a sender that is ten minutes late is not limited at all |
| **A series that was written in this period or the last** | Two bits a series, in the checkpoint. Periods are measured by the log, and stand still while the shard is down |

## Choice

Once idle series stop counting, a sender could replace a million of them every ten minutes until retention ends. So the same shares apply to *stored* series, at five times the limit. That also
settles backfill: old history counts as stored and not as active, so an import is bounded and crowds out no sender. A stale marker does not free a place, since a label that changes with every scrape is sent with them.

The fence of [025](025-fence-late-copies-and-leavers.md) against late copies of a refused batch now closes whenever room may have been made: a period ends, series are deleted, or the settings change.

`BenchmarkApply` in `internal/shard`, 330,000 series, 40 scrapes, side by side on a machine that was busy. Each figure is the median of five runs, with their range.

| | ns a sample | ns a new series |
| --- | --- | --- |
| Before | 184 (171 to 215) | 2,110 (1,970 to 2,560) |
| `f59349c`, far from the limit | 190 (175 to 210) | 3,160 (2,670 to 3,280) |
| `f59349c`, near it | 204 (175 to 239) | 3,350 (3,040 to 3,980) |

A leader spends about 2,100 ns on a sample in all. On three real stores with the defaults, a flood was stopped after 15 s at a million series a shard. An innocent job added a series to the same metric
ten times a second, and was never refused. Its slowest write took 194 ms during the flood, and 279 ms in the 105 s after, in which each shard counted its million series afresh.

**It costs** that pause, once a period in a shard that is near a limit, and once an hour if it is near the limit on stored series: by proportion, up to 3 s at ten million. Subtracting the series that leave would end it.
A sender that varies both its job and its metric names cannot be told from many new jobs, and fills the shard. That needs to know who sent a series.

## What failed

A job's share at first counted all of its series, and so did a metric's. One runaway was stopped as planned. But a second took most of the room that was left, which put the first one's metric over its share, and
an innocent job was refused for using that metric. The test on real processes found this. We left each metric's largest job out of its count, and the fault checker then found the same with the first runaway's
job and its other metrics (`b4c64e3`). A sketch cannot find the largest, so names are hashed into 16 groups, and the largest group is left out.

Two jobs that run away with the same metric can still close it, once further runaways have taken nearly all the room.

## Caches after `fanout recover`

A query node went on answering 40 where the stores had 20, since nothing told it that samples were gone. No replica knows which times the lost writes touched. So the first entry after a recovery is marked,
and the shard then reports all of time as changed (`2f83369`). That is replicated state, so it also reaches a query node that was cut off at the time. A store's own caches needed nothing: its samples go back
only by a restore, which starts a new epoch. `TestCachesEndWithARestore` fails without that.
