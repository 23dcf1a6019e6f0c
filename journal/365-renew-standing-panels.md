# Renew standing panels before anybody asks

This extends [124](124-compute-no-step-twice.md).

## Problem, and how we knew

On `full`, 10% of the requests for cached weeks reached the stores ([260](260-run-full-on-machines.md)), which is twice as many as all new and unaligned ones.
The late sender spoils a step of most panels every 20 s. A step was computed ahead only if two requests came to one node within 4 s, and the least popular dashboards are opened every 38 s, on any of six nodes.

## Options

| Option | |
| --- | --- |
| Serve the stale step, and refresh behind it | It breaks promise 2. Not built |
| Only a panel's owner renews it | A request would still wait for that node, and one of six was slow. Not built |
| Predict each viewer's next refresh | It would serve short steps too, but not pages that are opened. Not built |
| **Every node asks for its own standing panels again** | These are ordinary queries, so the owner still computes a step once, and no rule of freshness changes |

A request pays for four renewals that reach the stores, and a panel that was asked for once gets none. Renewals wait up to 30 ms for a message that leaves anyway.

## Runs

Each pair is two clusters of `slice` side by side on 32 cores, with one seed, six query nodes each, and 600 queries a second. No checked answer was wrong. A temporary build counted where each request's steps came from.

| Mix | Requests that waited for a refresh: off, on | For only the owner | p99 of cached panels, ms | Thousand shards asked |
| --- | --- | --- | --- | --- |
| `week`, 50 s after 70, a zone paused for 20 | 1,610, 360 | 3,784, 2,297 | 26, 20 | 532, 559 |
| `day`, 45 s of its incident, short of cores | 11,523, 11,219 | 40,297, 39,481 | 599, **845** | 1,024, 1,039 |

Most requests that still wait are for a panel that their node has not seen yet.

## What failed

- Under `day`, 1,178 renewals spared about 330 refreshes. They then paused for 2 s after any request had queued. It is now 5 s, which was not measured again.
- On 78 stores that shared four cores, renewals were a sixth of the stores' price while nothing queued for long. So a slow renewal now rests in its place.
- The build of the first row looked for steps that were 16 s old, but its query took them until they were 20. It gained all the same, since its second try made the panel popular.
