# The target's rows at full size, with windows

## The question

In [890](890-windows-at-full-size.md) one starved query node set the p99, and cold query nodes located 50 million series. Reads and writes now take turns at a query node's cores, and a cold node probes a few series of each target.
Does the p99 in a cut fall, do query nodes restart under the full load with windows, and which rows of the target are still missed? One machine cannot hold `full`, and its 300 stores lack the cores for the load. The set-up is the smallest that holds it.

## The runs

One cluster ran them all, set up as in [780](780-where-the-time-goes-at-full-size.md), with 8 days of history and windows. It began with `f4862dcb`. In the first 3 minutes of `week` every node was restarted, zone by zone, on a build that also had the first changes of that day to writes and to admission.
That build was not kept as one commit. Each row is one run, and none was repeated with 0.3.0 on these hosts. Of 33 checked answers none was wrong.

| | `week` | `week`, all query nodes killed and emptied | `day` | `people` |
| --- | --- | --- | --- | --- |
| Warm-up, measured, cut; s | 180, 600, 240 | 20, 70, none | 180, 110, 90 | 180, 100, 70 |
| Dashboards' p99 in the cut | **2.8 s** | Under 2 s after **about 30 s** | **failed** | **2.5 s** |
| As the zone returns | **259 ms** | | | **1.9 s** |
| Dashboards' queries that failed | 0 | 3.4%, nearly all while no node ran | **13,517**, or 8% | 42 |
| Rules' p99 in the cut | **2.5 s** | | not kept | **1.1 s** |
| Writes' p99; senders behind | **3.7 s; 57 s** | 5.8 s; 26 s | not kept; **93 s** | **3.4 s; 18 s** |
| Cores: stores, query nodes | 49, 12.1 | 69, 12.7 | not kept | 93, 14.1 |
| Percent that the hosts took from each of the four query nodes | 22, 16, 54, 28 | 28, 9, 6, 35 | 15, 21, 34, 7 | 23, 23, 19, 15 |
| From the stores' machines: mean, most | 16, 66 | 15, 65 | 13, 61 | 14, 54 |

The generator of `day` ran out of sockets and ended without a report, so that column is from its progress lines. The 20 new fleet-wide weeks took a median of 1.3 s, and at most 3.9 s.
Through the restarts nothing failed, and the worst 10 s had a p99 of 3.6 s. 0.2.0's upgrade had lost 109 queries to its empty caches.

`people-week`, stragglers, HA pairs and an upgrade from the real 0.3.0 were not run. Once we had seen how much the hosts took, further rows seemed not worth their cost.

## Why the rows are missed

- **The p99 follows what the hosts take from the query nodes.** For the cut's first 100 s they took up to 59% of all four, and spans of 10 s had a p99 of 0.7 to 5.5 s. In its last 90 s they took less from three of them, and the spans had 81 to 334 ms. No run here says what quiet hosts would give.
- **Writes are what fills a query node.** Taking them is 59% of its CPU under `week`, and 41 to 45% under the others. Reads are under a tenth in `week`. Four nodes need over three cores each, so half of eight leaves no slack.
- **Senders that are behind push without a pause.** Two of the three senders' machines lost 26 to 47% before the cut of `day`, and were a minute behind when it began.
- **Hand-offs went round.** With all four nodes busy, half of the writes under `day` were decoded by another node than their own, and some 4,000 were taken back. A node now hands nothing to one that is starved too. That came after these runs.
- **The overload ended in timeouts, not refusals.** Each node had 7,000 to 12,000 goroutines. This is [K15](bug-K15-an-incident-without-a-zone.md), and is open.

`day` is worse than in 890, where nothing failed. We cannot tell how much of that is the hosts, and how much the turns at the cores, which keep a quarter of them from writes.

## The default is `auto`

Cold query nodes no longer fall behind for locating series. At the first start the senders stayed within 5 s. After all six were killed under the full load, they were back within 5 s in about 30 s.
