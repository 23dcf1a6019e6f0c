# Answer a look-up by examples, and keep the censuses

## Problem, and how we knew

Look-ups and censuses were up to a fifth of the stores' reads under `people`. A menu asks for a few hundred values, but a store selected every live match, looked at its span, and read its label.

## Roofline

Each value needs one series that has it and a sample in the window. That is two or three misses of the processor's cache, or about 0.3 µs, whatever the number of matches.

## Options

| Option | Result |
| --- | --- |
| Use the kept selection, with a class for each value | Not built. It still passes over every match, and on an aged fleet 15 in 16 have ended |
| A directory of targets on each query node | Not built. It must know each target's gaps, and it would not serve labels that are a series' own |
| Keep answers for rounded windows on the stores | Not built. An answer is exact only for its own window, and every write touches the newest |
| **Keep each segment's matches in groups by value, and look for one example in each** | Below |

Groups depend only on an immutable segment, so nothing ever outdates them. Times, pins, deletions and HA copies are judged as before, but of one series a value. They live in the cache of columns,
which makes a table only once going without it has cost as much: here at about the third look-up.

CPU of one store in ms, the mean of a second of `BenchmarkPanels/dense`, three times. That includes making the groups. Windows are 6 hours. Both builds ran at once on one core of a busy Zen 5.

| Look-up | Before | After |
| --- | --- | --- |
| `job` of `http_requests_total` | 2.9, 3.0, 3.0 | 0.6, 0.3, 0.5 |
| The same over a week | 4.5, 4.0, 3.8 | 0.8, 0.4, 0.5 |
| `route` of that, in some regions | 2.7, 2.5, 2.7 | 0.2, 0.2, 0.2 |
| `instance` of that, in a large job | 2.8, 2.6, 3.0 | 1.0, 0.5, 1.1 |
| Its label names | 8.2, 8.4, 9.1 | 0.1, 0.1, 0.1 |
| `namespace` of `up` | 0.4, 0.4, 0.4 | 0.2, 0.2, 0.2 |
| The metrics of one region | 9.7, 10.6, 10.0 | 2.7, 3.0, 2.8 |

A first version returned the examples' ids to the old code, which read their labels and sorted the values again. That left the metrics at 0.58 of the old cost.

## What it costs, and what is left

Four bytes for each match of a frequent look-up, ended ones too, within the cache's limit. A value whose series have all ended costs a bit test for each of them.
A selector that names an HA sender or the tenant's label goes the old way, as do series that are in no segment yet. A look-up is still priced as if it had no groups.

It does not help the smallest look-ups beside VictoriaMetrics 1.151, which takes 0.3 to 0.5 ms for one. We take 5 to 6 ms on six stores of a busy machine, of which the index is at most a fifth.
The rest is the round of polls and the messages: see [375](375-the-floor-of-a-small-query.md).

## Censuses stay

Shards' summaries now skip by tenant, job and namespace, so we switched censuses off to see whether they still pay. These are the shares of shards that fragments skipped, on an aged `medium`.
Each is one run of 25 s from cold, with the same seed for both builds. Four shared cores were too few for the load, so over 40% of the requests were refused, and the shares are rough.

| Cluster | Mix | With censuses | Without |
| --- | --- | --- | --- |
| 48 stores, with windows | `people` | 48% | 49% |
| 48 stores, with windows | `day` | 71% | 68% |
| 21 stores, by the plain hash | `day` | 21% | 0% |

With windows they add next to nothing. But every cluster of under 24 stores has the plain hash, and so has an upgraded one's old data. There a job is on every shard, and only a census skips any.
