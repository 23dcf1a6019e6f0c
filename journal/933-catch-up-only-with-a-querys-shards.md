# In a large cluster, catch up only with the shards that a query matches

## Problem, and how we knew

A median job's query should take at most 1.5 times the CPU on 1,200 stores that it takes on 21. [With the clock frozen](840-skip-shards-by-their-summaries.md) it did. On real processes it did not: a node with room to spare has every store polled before each read.

These are ms of CPU for one uncached query of an hour, over all processes, less what the cluster takes when it is awake without queries. One client asked in turn for 5 s. `medium` was seeded with windows, and all shared five cores of a machine at a load of 60 to 100. Each is one run, so trust only large ratios.

| | 21 stores | 300, before | 300, after |
| --- | --- | --- | --- |
| A job that does not exist | 8.5 | 103 | polls all, as before |
| A job on 6 shards of 21, and 12 of 300 | 11.2 | not run | 21.6 |
| The same, as a strong read | 15 | 167, for the missing job | 178 |
| Awake without queries, in cores for each store | 0.008 | 0.007 | 0.006 |

## Options

| Option | Verdict |
| --- | --- |
| Never catch up in a large cluster | Flat, but a client that writes and then reads would miss its write |
| **Poll the stores of the shards that the selectors match** | Chosen, from 100 shards on. It misses only a series that has begun on another shard in the last 400 ms, so it does not say `caughtUp` |
| Have a write that changes a summary wait until all query nodes have heard | Exact, and would serve strong reads too. But such a write would wait out the lease of any node that is away. Not built |

## What still grows

- **The view.** A round builds one, which took 1.2 ms on 300 stores in a profile, and would take about 5 on 1,200. With polls that no longer grow, we estimate 1.3 times the cost on 21 stores for a job on the same number of shards. 1,200 stores take about eight cores awake, so that was not run. A busy node makes no rounds.
- **Strong reads** need every shard's word that it has no new key. From 100 shards on, clients' strong reads now share rounds as rules do. So each store has a bounded cost at any rate of them, but a lone one pays for the whole cluster.
- **Polls and ticks** are the same for each store at either size, and do not depend on the queries. A lost shard must be noticed within 2 s, so they stay.
- **HA pulses** still reach every shard: [883](883-pulses-in-a-large-cluster.md) is not built.

Cached steps are checked against one list of changes, which does not grow with the shards.
