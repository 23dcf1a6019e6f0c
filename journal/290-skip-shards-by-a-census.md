# Skip the shards that a cached census shows to be empty

[213](213-count-fragments-by-cause.md) left this until it could be judged at full size.

## Problem, and how we knew

On `full`, `e724a04` could run only 700 to 800 fragments a second, since each went to 134 stores. Most were rules that came over HTTP.
A median job has 12 targets, so its `up`, its gauges and its histogram are each on 12 shards of 402. By the generator's definitions, over half of the rules' calls find nothing.

To find the most that could be gained, a build with wrong answers asked 9 stores of 100 for every rule that did not read the request counters.
These are single runs of 20 s: `standin` with two hours of history, 300 stores and six query nodes on 32 cores, and no dashboards.

| Build | Rules a second | Stores' cores | Median, ms | p99, ms |
| --- | --- | --- | --- | --- |
| `e724a04` | 8 | 11.4 | 30 | 84 |
| `e724a04` | 417 | 24.2 | 32 | 187 |
| with batches four times as long | 417 | 22.3 | 50 | 140 |
| and with ideal skipping | 417 | 19.1 | 25 | 80 |

So skipping can save about three tenths of what rules cost the stores.

## Options

| Option | |
| --- | --- |
| The feed reports each shard's new series | Exact, and it would serve rare metrics too. But under churn only series that are alive in the window may count, so a series that comes back would need a test on every append. Not built |
| Each reply says which shards were empty for its selector | A query node sees a selector about once in 90 s, and the knowledge lasts 3 s. Not built |
| A filter of every shard's pairs of metric and job | About 100 MB on each query node (estimated). Not built |
| **A census of one metric and label, kept in the cache** | One fragment serves all 600 jobs, and the cache's rules decide how stale it may be |
| Query nodes keep a copy of the last hour of busy metrics, fed from the undo lists | The only design we found that also spares the calls that do find series, and so could cut them several times over. It is a second kind of replica, with gigabytes to fill. Not built |

Each change by itself, in single runs with one seed: `small`, aged, on 48 stores and three busy cores, with one query node and 140 rules a second.

| Build | Shards asked for a rule | Stores' cores | p99, ms |
| --- | --- | --- | --- |
| None of these | 56.4 | 1.4 | 45 |
| Censuses, their own fragments included | 40.5 | 1.3 | 47 |
| [Subtotals](291-share-subtotals-and-give-a-crowd-one-owner.md) | 48.9 | 1.3 | 34 |
| Longer batches, below | 56.4 | 1.4 | 36 |
| **All three** | **32.6** | 1.3 | 42 |

The counts are exact. The differences in CPU and time are within this machine's noise.

## Choice

A census, since it needs no new rule of freshness. To skip a shard is to read it at the census's pin, and shards are pinned each by itself anyway.

**It costs** this: on a busy query node, a new series can be missing from an uncached answer for about 2 s more, or 16 s in an overload or from a late sender. Cached steps always had that, and it is inside promise 2.
It does nothing for joins, for metrics that few ask for, or for a job whose series are on every store.

## Batches

With six query nodes, each sent 80 rules a second in batches 15 ms apart, so a message had hardly more than one. A batch now takes along the other classes, and its gap may grow fourfold, up to the time that its jobs take anyway.

## What failed

- Four times the gap for all rules (`80e642bc`, changed by the next commit) broke the limits of `scatter.TestTheTail`: on a quick cluster the wait is all loss.
- The first test of freshness passed with the census's version left out of the result. A census is served stale only while some sender goes on writing, so the test needed a second sender.

## Wrong guess

We took an empty call for nearly free. By the first table it costs about half as much as the others.

Since [840](840-skip-shards-by-their-summaries.md), summaries skip shards by tenant, job and namespace for every read. A census is used only where those leave over half of the shards.
