# Count fragments by their cause before sharing any

## Problem

`people`, `day`'s incident and a cold `week` fill the stores. Five ways to send fewer fragments had been proposed, from counts that assumed that all queries wait together.

## What we counted

A temporary build logged each fragment with the reason why the cache lacked its steps. These are single runs of 60 s on `slice`, at 600 queries a second, with a zone paused for 20 s.
Each cell has fragments a second, and the stores' own price in cores. That price includes 3.5 ms for each fragment.

| Cause | `people` | `people-outage` | `day`'s incident | Cold `week` |
| --- | --- | --- | --- | --- |
| First fill | 118; 3.1 | 356; 3.9 | 910; 5.4 | 73; 2.7 |
| Instant queries | 560; 2.3 | 562; 2.2 | 477; 1.8 | 477; 1.9 |
| Look-ups | 28; 0.9 | 40; 1.7 | 67; 0.4 | |
| A late sender's steps | 158; 0.7 | 199; 0.8 | 598; 2.3 | 21; 0.1 |
| New and recent steps | 126; 0.6 | 165; 0.7 | 309; 1.2 | |
| A zoom or pan, cached in part | 15; 0.4 | 53; 0.9 | 44; 0.4 | |
| Cores that the stores used, of 13 | 12.9 | 13.0 | 12.9 | 9.5 |

In `people`, one fragment in a hundred was 43% of the price and 94% of the points. Those were first fills of fleet-wide pages. Two other seeds used 12.7 and 10.8 cores, so compare builds only on one seed.

## Options

We replayed logs of `medium`, at 80 to 100 queries a second, through an ideal form of each design. Each cell is the share of the price of range queries that remains: first of those without a job, then of those with one.
No design is charged for its larger partials.

| Design | `people` | `day` | Cold `week` |
| --- | --- | --- | --- |
| One scan for panels with equal rows that come within 300 ms | 0.93; 0.93 | 0.96; 0.77 | 0.94; 0.89 |
| The same, where one reads a subset of the other's series | 0.81; 0.89 | 0.94; 0.64 | 0.89; 0.75 |
| A cache that forgets no range, and reuses across steps | 0.78; 0.90 | 0.93; 0.97 | 0.94; 0.99 |
| A finer partial, by region, cluster and instance | 0.84; 0.91 | 0.95; 0.29 | 0.83; 0.99 |
| Cached rows of a whole job, or of the fleet | 0.63; 0.78 | 0.83; 0.17 | 0.58; 0.66 |

## Choice

We built cached rows for small selections ([214](214-share-rows-in-a-crowd.md)), and bridged gaps and entries that outlast a pan ([215](215-bridge-gaps-and-keep-ranges.md)). We did not build these:

- **A fragment with several outputs.** Shared passes on the stores already have the first row's points. The rest is a tenth, for a new message, a wait and admission by group.
- **Fusing rules that come over HTTP.** Each has its own millisecond. Of 49,940 instant fragments, 49,779 differed in time or template.
- **Finer partials for fleet-wide panels.** By region and namespace, a store's partial has about as many groups as it has series (estimated). A partial by a few small labels might save a sixth of those panels' price, and is untried.
- **Leaving out shards without a matching series.** The feed would have to say which labels each shard's new series have, since churn reaches every shard within seconds. On `slice` it saves only empty calls. On `full` it would also shorten the tail, so measure it there. [290](290-skip-shards-by-a-census.md) built it.

## Wrong guesses

- We expected a dashboard's panels to share one scan 16 to 19 times over. A panel's width sets its step, and the step sets `$__rate_interval`, so few panels of a page have equal rows.
- We expected `people` to be limited by the number of fragments. It is limited by a few large scans.
