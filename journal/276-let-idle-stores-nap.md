# Let stores nap while no query node is in use

## Problem, and how we knew

After [203](203-idle-query-nodes-share-one-poll.md), 1,200 empty stores and 12 query nodes idled on 12 to 14 cores. The goal is 4, or 3.3 ms a second for each store.
A store used 10.9 ms a second, in 118 context switches. `perf` showed no hot spot: 41% was system calls, 31% Go's scheduler and monitor, and 5% `fsync`. The cost is being woken: by ten ticks, two entries,
2.5 polls and about ten pings each second. So the floor is set by how seldom a store can wake, and not by the work that it then does.

## Options

| | Why not, or why |
| --- | --- |
| Five ticks at each heartbeat, every 0.5 s (not built) | It leaves the entries, polls and pings, which are about three quarters of the cost (est.) |
| Safe time by heartbeats, with no entry (not built) | Seals, settling and expiry move only in `Apply`, and pins are indexes. All would need a second clock |
| A shard sleeps whenever it has no writes (not built) | `Heard` is the least safe time, so one sleepy shard would make every cached step older on a cluster that is being read |
| **The whole cluster slows to a beat of 2 s while no query node is in use** | No rule of Raft or of `Apply` changes, and a cluster in use never takes this path. A longer beat would pass the 3 s after which the seal waits for a shard |

An awake store would depose a napping leader, and after moves the stores that share shards are not only triples. So an envelope says how long its sender has been idle, and each store takes the least.

Each change by itself, with 150 stores on four cores of a very busy machine, one run each. Times there vary by a tenth or more, so the switches say more.

| Build | A store: ms a second, switches, bytes written | The polling query node: ms, switches | Each other one |
| --- | --- | --- | --- |
| Before | 10.9, 118, 6,220 | 104, 1,112 | 55, 854 |
| Naps, with polls every 2 s and pings every 10 s | 3.5, 36, 1,843 | 68, 877 | 54, 831 |
| And slower chores on query nodes, which also let the first 12 stores nap | 3.8, 34, 1,762 | 71, 739 | 50, 648 |

A leader also looked itself up among all the topology's nodes in each round, which is a cost that grows with the square of the stores. We did not measure that fix alone. It is the only change to a cluster in use, in the last four rows below.

`LOAD=1 IDLE=6 scripts/first-start.sh` on 32 quiet cores of AMD EPYC, with 12 query nodes. The builds ran in turn, three times. Figures are the whole cluster's.

| | Stores | Cores before | Cores after | MB/s before | MB/s after |
| --- | --- | --- | --- | --- | --- |
| Idle | 99 | 1.55, 1.40, 1.37 | 0.47, 0.39, 0.47 | 1.9 | 0.44 |
| | 1,200 | 14.3, 12.4, 12.0 | 5.7, 4.4, 4.5 | 22 | 8.1 |
| A write of 2,000 series each second | 99 | 1.81, 1.71, 1.63 | 1.47, 1.28, 1.32 | 2.3 | 2.3 |
| | 1,200 | 18.6, 14.6, 14.8 | 15.6, 13.7, 13.3 | 23 | 23 |
| Ten small rules a second | 99 | 2.46, 2.30, 2.19 | 2.13, 1.81, 1.77 | 2.7 | 2.7 |
| | 1,200 | 15.9, 14.0, 14.1 | 14.1, 11.7, 11.3 | 24 | 24 |

1,200 stores were ready after 20, 16 and 17 s, against 35, 21 and 22 s. With 12.1 times the stores, writes take 10.3 times the CPU and rules 6.5 times. Most of both is the cost of being awake at all, so these runs cannot
show what one write or one rule costs. The stores alone take 14 times the CPU under writes.

## What it costs

A leader that fails during a nap is replaced within 7 s, and not 1.5 s, unless a write comes first. A paused store shows in `fanout status` within 5 s. An idle node's seal is up to 6 s further behind.
Nothing is gained on a cluster that runs rules, and a query node in use still polls every store 2.5 times a second.

## Wrong guesses

We expected a store to cost the same among 1,200 as among 99. It cost 2.8 ms a second against 1.5, and the cluster moved half as many bytes again for each store.
We think that some stores were awake for handovers after the first start, whose wait naps had made four times as long. A store now naps only once the preferred leaders lead.

That guess was wrong too, or at least not the main cause. It predicted about 5.3 MB/s. With the change (`e240b6d`, `IDLE=8`), 1,200 idle stores moved 11.7, 8.3 and 7.1 MB/s, took 8.2, 5.9 and 4.4 cores,
and were ready after 35, 20 and 24 s. **The goal of 4 cores is missed.** The stores took 6.7, 4.8 and 3.3 of those cores.
These three runs did not alternate with the earlier build, had other changes too, and lost 0.3 to 1.6 cores to the host. So they do not show whether anything got worse.
