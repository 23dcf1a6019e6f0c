# Measure the release on `full`

## The questions

1. Merging stores, steering by free cores and the protection of writes on query nodes only act among hundreds of stores. Do they move the rows of the target, and what limits those now?
2. What are the release's figures for every row?

## Three clusters

[The benchmarks](1070-the-figures-before-0-4-0.md#150-million-series) have the set-up, and the third cluster's runs. We could not choose the machines, and each cluster had others. No run was repeated, so none of this compares builds.

| Cluster | Run | Dashboards | Rules' p99 | Writes' p99 | Senders behind |
| --- | --- | --- | --- | --- | --- |
| First, `327bd889` | `week` from cold, while the senders caught up from 45 s behind | About 4,600 failed. p99 was under 2 s after 85 s, and then 78 to 99 ms | | | 2 s after 50 s |
| Second, `6f729b92`, Zen 5 with AVX-512 | `week` from cold for 220 s, with a zone and its query nodes cut off for 50 | None failed. Under 2 s after 14 s, and then mostly 51 to 72 ms. 752 ms while cut off, and 114 as the zone returned | 216 ms | 891 ms | 6 s |
| | `day`, 60 s of its incident, no fault | p99 291 ms | 161 ms | 631 ms | 3 s |
| | `people`, 50 s, with stragglers in the last 20 | p99 439 ms | 162 ms | 706 ms | 3 s |

The first cluster was lost before its other runs, and we do not know why its senders began behind. The other two were up before the first write was due, and had no such lag.
The second led to [334](334-stock-the-next-head.md), [338](338-find-what-slows-a-zones-return.md) and the work on `people` from 367 on.

## What limits the rows now

- **A cut costs about 2.5 s once,** until the balancer drops the silent query nodes. That was 1% of a cut of 50 s, which is why its p99 was 752 ms. Each later 10 s had 66 to 72.
- **Cores, once a zone is gone.** Under `day`'s incident, the third cluster's query nodes were 23% idle before the cut, and its stores' machines 36%. A cut takes a third of both. About a third of the busy time was the kernel's, with the tunnels.
- **A new fleet-wide week whose window misses the cells** reads chunks. By hand on the second cluster, `[5m]` and `[10m15s]` took 0.29 to 0.46 s, and `[7m]` 1.5 to 1.8. A third of the mix's new weeks have such a window.
- **An upgrade is a cold start, and that broke L2.** We restarted a query node every 8 s, and each dropped its 41,000 to 56,000 cached entries, since the next version changes a function. 32 fleet-wide queries got 429, and 77 took over 20 s.
  All were asked between the first of those restarts and 15 s after the last. We did not try longer waits. Asking a peer for its standing panels, and computing those before taking requests, might mend it. Finishing the upgrade took 23 s, and put senders 12 s behind.
- **A write waits for every shard.** With 1% of the stores paused, some leader nearly always is, and the write waits for its successor.
