# Answer polls at once, and give crowded stores timer slack

## Problem, and how we knew

300 idle stores and two query nodes took 4 of 32 cores, and made 75,000 context switches a second, for 4,800 writes by the stores. In `perf`, a third of the stores' samples were in the
Go runtime's monitor thread, which naps for 20 µs at a time whenever its process is awake. (`perf` makes switches look dearer than they are.)

## Options

The command is that of [076](076-batch-jobs-and-run-tiny-ones-at-once.md).

| | Stores, cores | Their switches a second | Query nodes, cores |
| --- | --- | --- | --- |
| `da280d1`, 7 runs | 2.8 to 3.7 | 62,000 to 68,000 | 0.47 to 0.64 |
| 2 ms of timer slack for all nodes, one run | 2.2 | 27,000 | 0.41 |
| **Slack for stores; polls answered at once, every 400 ms; plain TCP**, 5 runs | **1.75 to 2.1** | **24,000 to 28,000** | **0.20 to 0.25** |
| Sleep through Raft's ticks while all is calm | not built; 0.5 less, an estimate | | |

## Choice

`fanout up` gives 2 ms of timer slack to stores that it runs with one thread. A store that has its own machine needs none, and one that is started again by its `argv` goes without.

A store used to hold each poll for 300 ms, so it woke twice for each poll of each query node. Now polls fall on multiples of 400 ms by the wall clock, and are answered at once: a store wakes once for all 20
query nodes. No bound of the contract moves. The margin on a lease grows from 1.0 to 1.2 s, since a report no longer ages while it is held, and a write is heard of up to 100 ms later.

**It costs** a backfill up to 400 ms, until the next poll. The polls after one come sooner, from 10 ms up, so a series of backfills pays that once.

Raft still ticks ten times a second. Its ticks are also how a store notices that it is starved, and a store that takes writes is not calm.

## What failed

Query nodes polled each other at the same rate as stores. So the two slower polls added up, and in `seal-survivor` a node reported an old seal 770 ms after the shards had come back. They now poll each other every 100 ms.

In `lossy-zone` one request met a closed HTTP connection, as two had in a run before these changes. The likely cause, which we did not reproduce: a client's pool holds connections that it has never used, and
the server closed those after 10 s, as if their first header were slow. They now last as long as idle ones.
