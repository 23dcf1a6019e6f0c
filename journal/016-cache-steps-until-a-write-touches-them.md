# Cache steps until a write touches them

[109](109-let-a-computation-outlive-its-clients.md) has changed this.

Later, [085](085-keep-the-cache-on-disk-with-its-timestamps.md) put the cache on disk, and [086](086-ask-the-owner-for-gaps.md) changed how query nodes share it.

## Problem

The `week` mix asks for about 3,000 distinct week-long queries, 600 times a second. Computing each once is some 35 flagships,
1,500 core-seconds; computing each every time would take about 1,000 cores (an estimate, from the flagship's 33 core-seconds and
the mix's shares). Peers cache what is older than a few minutes, and are wrong when a sender is later than that. One of ours is
always 20 minutes late.

## Options

**When is a step stale?**

| | Exact | Steps computed again, with the late sender | |
| --- | --- | --- | --- |
| Newer than the seal | yes | 6 to 12 on every request | not built |
| Newer than the oldest sample time written since | yes | 2 or 3 | not built |
| **Its window holds a 15 s span that was written since** | yes | 0 to 2 | chosen |

A table needs one number for that, the least safe time of the replicas that it was read from. It is checked against one list of
changed spans for the whole cluster, which the feed keeps. Since that number means the same on every node, tables can move
between query nodes with no further protocol.

While the late sender writes into a step, that step is never clean. It is then served for up to 3.5 s, inside the promised 5, unless
the change is a backfill or lies behind the seal. The allowance is 200 times what the read took, so a small, idle cluster is
fresher than that.

**Several query nodes.** On `standin`, two query nodes, `week` at 600 a second from a cold start. Single runs, each with other
changes too, so they show the direction and no more:

| | Commit | Result |
| --- | --- | --- |
| Each its own cache | `0530bd5` | collapsed, on a machine that was busy besides: 99% of requests failed |
| An owner computes long ranges; each node keeps up its own newest steps | `b63b7fd` | still 2,000 requests behind after 200 s |
| **The owner keeps up the newest steps too** | `a39e3f3` | caught up after 190 s; then 13% of catalog queries reach stores, and p99 is 184 ms |

## Choice

Finished values are cached, not partials: nothing merges afterwards, and they are half the size. Both the whole query and each
aggregation in it are kept, so three quantiles share one sum, and a step of 20 minutes is read from one of 10.

A borrowed table is kept by the borrower too. That doubles the memory with two query nodes (about 400 MB each), and makes a hit local,
and lets a restarted owner refill from its neighbour.

Backfill must show on every query node once it is acknowledged. So a feed report is a lease of 1.6 s, and a store acknowledges
a backfill only when each query node has confirmed the news or its lease has run out. Polls are held open, so that usually takes
a round trip.

## What it costs, and what would reopen it

- The list of changes knows times, not labels. A late sender in one region spoils the newest steps of queries on every other.
  [027](027-keep-what-is-settled.md) makes that cheap.
- One number for a whole table let a short range cut a long one off. [030](030-let-a-late-gap-repeat.md) gives each stretch of steps its own.
- A cold cluster takes three to six minutes to catch up at full rate ([020](020-bottlenecks-in-order.md); two since [026](026-one-queue-for-heavy-scans.md)). Nothing is kept on disk, and a coarser `by()` is not derived from a finer.
- If the client that started a computation leaves, the next one waiting starts it again.

## Wrong guesses

We thought that the newest steps were too cheap to be worth sharing between nodes. A fleet-wide step reads 2 million series, and
with a join it also sends each store a megabyte.
