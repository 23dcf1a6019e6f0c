# Hand the lead to a much quicker disk, and lend seal bounds between query nodes

## Problem, and how we knew

With one zone's disks at 10 operations a second, its stores still led after 35 s, 92 of 134 writes took over 1.5 s, the seal moved on, and `fanout status` exited with 0.
With zones a and c apart and b reaching both, the seal of the query node in c stood still.

## Options

Three stores on one machine, with `strace` adding 450 ms to each sync of the leader for 40 s. Three senders each write, and pause for 0.3 s. One run each:

| | Writes made | Over 1.5 s | Leader at the end | `fanout status` |
| --- | --- | --- | --- | --- |
| at 4b2dc28 | 102 | 3 | the slow store | 0 |
| **giving way** | 360 | 3, the first of each sender | a quick store | 1, and names the disk |

Changes of leader in 3 simulated minutes, with every disk busy (`TestStoresWithBusyDisksKeepTheirLeader`):

| A store's median of nine syncs is compared with a peer's | All syncs take 300 to 450 ms | All take 0 to 500 ms |
| --- | --- | --- |
| median (the first seed) | 1 | 6 |
| **second slowest** (five seeds) | 0 | 0 |

## Choice

A disk is slow at 250 ms and four times a fit peer's. Such a store avoids the lead as one with bad links does. While it still leads, query nodes stop telling the shards that the cluster is writable, so the seal waits.

The seal does not wait for two or three slow disks. Rules stop with the seal's clock, and that wait would have no end, although writes succeed. `fanout status` fails then too.

The seal that a query node reports waited for its two best live replicas, and in zone c the second had lost its leader. A fit follower is now enough, since its leader has that seal too.

## Wrong guesses

We expected that to be the whole fault. The seal then moved, but that node still answered 503 for every window across the seal, and was ready. It reached neither a leader nor all query nodes, so its only
bound was the ceiling. Query nodes now pass their bounds on, with their ages, and it answers. That needs a query node in reach that has a bound. A follower's seal could not serve instead, since its clock may trail its leader's by a round trip.
