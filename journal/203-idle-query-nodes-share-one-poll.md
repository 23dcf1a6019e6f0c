# Let idle query nodes share one node's polls

## Problem, and how we knew

With [200](200-ask-recorded-holders-and-three-bystanders.md), 1,200 stores could start. `scripts/first-start.sh` then gave this on 32 quiet cores of AMD EPYC, with 12 query nodes, three runs each:

| Stores | Ready after, s | Idle cores of stores | Of query nodes | MB/s | Packets/s |
| --- | --- | --- | --- | --- | --- |
| 99 | 2.2, 1.7, 1.3 | 1.4, 1.1, 1.0 | 1.6, 1.4, 1.3 | 3.2 | 15,000 |
| 1,200 | 30.0, 17.7, 20.7 | 21.4, 21.2, 18.9 | 5.8, 6.0, 6.2 | 42 | 168,000 |

The goal is 4 cores, or 3.3 ms a second for each store. Every query node polled every store at every beat, which made 36,000 polls a second, and it went through all shards for each report.

## Options

| | Why not, or why |
| --- | --- |
| Stores push to a relay, for all query nodes at all times (not built) | A report is a lease, and a backfill waits for its holders. The relay would have to pass leases, acknowledgements and pins both ways. Polls also tell a node of its own links, which hedging needs. One slow relay would stall every read of its shards |
| Idle nodes poll seldom (not built) | The seal, readiness and `fanout status` all need a current view |
| **Idle nodes get the reports from the first query node that runs** | No read goes by such a report, so no lease passes through. It does nothing for a node that is in use |

Each change by itself, with 150 stores and 12 query nodes on four cores of a busy machine. The builds ran in turn, three times. Figures are ms of CPU a second.

| Build | Each store | Each query node |
| --- | --- | --- |
| Before | 10.8, 11.0, 12.0 | 84, 80, 70 |
| "Take in a report without going through every shard", which also aligns pings | 12.2, 10.3, 12.3 | 76, 68, 70 |
| And forwarded reports, slower timers on idle nodes, and hanging up after asking for settings | 8.2, 7.5, 7.3 | 40, 38, 37 |

The first is within the noise at this size, but it removes a cost that grows with the square of the shards. **We did not measure 1,200 stores again.** By these figures the stores alone would take about 9 cores (est.), so the goal is missed.

## What it costs

The first read after 5 idle seconds waits for a round of polls, as most reads on a quiet node do anyway. An idle node notices that its own link to a store has gone silent after about 4 s, and not 1.6 s.
Every query node still decodes every report, and pings every store each 2.4 s, so costs still grow with stores × query nodes, by a smaller factor.
Clusters of up to 12 stores do not forward. The fault checker never leaves a node idle, so only the tests in `feed/idle_test.go` cover this.

## Wrong guesses

We expected the polls to be most of a store's cost. With one poller left, the feed is 8% of its profile, and Raft's loop is 42%. Most of the rest is Go's runtime and the kernel, in waking it about 20 times a second.

## What remains

Ten of those wakes are ticks, and two have an entry that is synced on three disks. A store whose groups are all well could run five ticks at each beat, and the leader could pass on its safe time without an entry.
The first needs the detectors of stalls to tell a nap from a hold-up. The second changes what seals and pins rest on. Neither helps a shard that takes writes, and we built neither.
[276](276-let-idle-stores-nap.md) has what we did next.
