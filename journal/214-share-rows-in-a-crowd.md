# Share the rows of a small selection among a crowd's queries

## Problem

In `day`'s incident, 1,200 queries a second read one job, each dashboard with a filter of its own. `slice` ran 2,400 fragments a second, and refused 7% of requests.
A third of the stores' CPU went to selecting and pricing ([213](213-count-fragments-by-cause.md)). The least possible is one read of the job for each function, window and step, which is 0.16 of the job's fragments by count.

## Options

| Option | The job's fragments, by count | Cost |
| --- | --- | --- |
| Do nothing | 1 | |
| A finer partial for each aggregation (not built) | 0.30 | Partials that can be cut by time and regrouped. Only plain aggregations gain |
| Cache the rows of a wider selector, and evaluate on the query node | 0.16 | The query node's CPU and memory. Only small selections gain |

## Choice

Rows. They are ordinary cache entries, so pins, staleness and retention need no new rule, and joins and subqueries gain too.

Nothing knows a label's name. Every way to leave matchers out has a count of recent demand, and rows are fetched once that demand has cost as much as they will.
A selector may then turn out huge, so the fragment has a cap that a store checks from its index's counts alone.

This is one pair of runs on `slice`, with one fresh seed: `day` at 600 a second, all 50 s inside its incident, with a zone paused for 20 s. None of 68 checked answers was wrong.

| Build | Fragments a second | Stores' cores | Query nodes' cores | Median | p99 | Failed | Rules' p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Without shared rows, bridged gaps and kept ranges | 2,543 | 12.1 | 5.0 | 94 ms | 7.99 s | 183 of 90,653 | 443 ms |
| With them | 1,211 | 10.0 | 4.8 | 8 ms | 246 ms | 0 | 104 ms |

These are single runs of `small`, aged, on four busy cores. Trust the counts more than the times.

| Traffic | Build | Fragments a second | Stores' cores | Query nodes' cores | p99 |
| --- | --- | --- | --- | --- | --- |
| `day` at 200, 6 stores | before | 810 | 1.15 | 0.97 | 111 ms |
| | first form of this change alone | 393 | 1.03 | 1.29 | 125 ms |
| `people` at 350, 6 stores | before | 345 | 0.68 | 0.77 | 198 ms |
| | first form of this change alone | 277 | 0.67 | 0.80 | 167 ms |
| `day` at 150, 21 stores | before | 608 | 2.30 | 1.04 | 2.36 s |
| | final form, with [215](215-bridge-gaps-and-keep-ranges.md) | 283 | 1.46 | 1.07 | 0.69 s |

The gain grows with the stores that a fragment visits. With six there was none in CPU. A part of `people`'s count comes from the generator's matchers that exclude nothing, where a real page would read another metric.

## What failed

The first form ("Answer new filters and groupings from rows that queries share") kept all steps in one entry. On `slice`, on a host that was short of cores, it made an overload worse:
30% of rules failed, against none without it. Each refresh copied a week of rows, which with the collector took 30% of the query nodes' CPU. And work on a query node passes no admission, so nothing was refused in time.

Now the steps behind the seal are an entry of their own, which no refresh touches, and a node that is short of cores sends fragments as before. That overload could not be repeated, since the host was quiet afterwards.

Choosing the widening in most demand always chose the whole metric, whose rows each query then had to filter. A wider one now needs three times the demand.

## What would reopen it

Each query still builds a group's labels for every row, and rows of series that have ended are dense. A job of over 8,192 series gains nothing; that needs the finer partial, which [291](291-share-subtotals-and-give-a-crowd-one-owner.md) adds.
