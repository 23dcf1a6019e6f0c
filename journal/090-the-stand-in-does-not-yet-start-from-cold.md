# Leave the rests as they are until the stand-in starts from cold

[108](108-admit-work-on-the-query-node.md) and [109](109-let-a-computation-outlive-its-clients.md) have mended this.

This follows [072](072-one-fair-queue-on-each-store.md) and [073](073-rest-when-the-kernel-keeps-threads-waiting.md). It records an open problem.

## Problem, and how we knew

The new queue was built and tuned on `medium`. Its first runs on `standin`, on a quiet machine of 32 cores and 125 GiB with the data in memory, failed.

**With everything on** (`b1d192e`), `week` from cold starved rules and writes, and 78% of the dashboards failed. The folder grew from 82 to 99 GB in six short runs, and the
machine ran out of memory ([089](089-merge-short-blocks-sooner.md) has the bytes). Writes and 417 rules a second alone held: p99 80 ms, on 11.2 cores and 19 GiB of stores, and 2.9 cores of query nodes.

## Options

So the load was made lighter, and the longest rest of expensive work was raised from 4 to 24 times the work before it. That is one constant in `store/sched/pace.go`, on `32e7002`. The builds took turns on
one folder. The first run of each was cold, and the later ones kept the query nodes' caches. The last of each paused a zone.

    fanout-lab seed --dir DIR --dataset standin --late-region --short-history 25m
    fanout up --dir DIR --memory-limit 256MiB --query-memory-limit 4GiB
    fanout-lab load --dir DIR --writes long --rule-rate 56 --warm-up 30s --duration 60s --timeout 30s --checks 0 --seed 7

| Run | Longest rest | Dashboards failed | Their p50 | Rules: p99, failed | Writes at most behind |
| --- | --- | --- | --- | --- | --- |
| 1, cold | 4 | 35% | 11.9 s | failed, 272 | 54 s |
| 2, cold | 24 | 22% | 75 ms | 1.71 s, 0 | 3.1 s |
| 3 | 4 | 15% | 242 ms | 1.42 s, 0 | 2.8 s |
| 4 | 24 | 14% | 88 ms | 1.03 s, 0 | 2.5 s |
| 5 | 4 | 13% | 228 ms | 1.95 s, 0 | 4.8 s |
| 6 | 24 | 12% | 29 ms | 0.58 s, 0 | 4.5 s |

The stores took 28 cores in every run. The share that failed settles near the 15% of requests that are fleet-wide, and the examples in the reports are such queries.
**So the fleet-wide panels hardly ever reach the cache.** `da280d1` filled it in three or four minutes, though with a timeout of 60 s and without the rarer shapes.

Our reading, which no run has confirmed: a fleet-wide week takes about a minute of CPU, so each needs all the spare cores for a few seconds. Dozens wait at once, fairness gives each a share, and they time out together. A scan that
times out is thrown away, and begins again for the next client.

## Choice

None yet. Longer rests plainly protect rules and writes, but they do not fill the cache, and they were not tried on two cores or beside neighbours that never rest. To try next:

- Keep what a scan has done: cut a long range by time, and cache each part as it ends. Or let a scan that others have asked for outlive its clients.
- Run expensive scans one after another, the most awaited first, as [026](026-one-queue-for-heavy-scans.md) did. Fair shares make them all end late.
- Let panels with the same selector and window wait for each other on the query node, so that more of them share a pass.

## Wrong guesses

We expected `medium` on 8 cores to stand for `standin` on 32. It has five times less work for each core, so no scan there comes near a client's timeout.
