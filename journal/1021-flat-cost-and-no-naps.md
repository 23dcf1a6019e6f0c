# A small query's cost on 21 to 1,200 stores, and the end of naps

This goes on from [933](933-catch-up-only-with-a-querys-shards.md).

## What one more query costs

`scripts/query-cost.sh STORES 3` asks for the last hour of a job of 200 series, uncached, on nearly empty stores with windows. It takes off what the cluster costs at one query a second.
These are ms of CPU in all processes, in three runs on 32 cores of AMD EPYC, whose host kept them waiting for part of the time.

| Stores | One client | of which the query nodes | 16 clients | One client, strong | Cores at one query a second |
| --- | --- | --- | --- | --- | --- |
| 21 | 13.5, 9.9, 10.7 | 5.4, 4.1, 4.4 | 3.5, 2.7, 2.8 | 22, 16, 20 | 0.3 |
| 300 | 6.6, 4.6, 4.5 | 4.1, 2.7, 2.8 | 2.1, 1.4, 1.4 | **273, 168, 170** | 2 to 3 |
| 1,200 | -3.0, 9.2, 8.9 | 5.7, 5.6, 7.5 | 2.6, 2.6, 2.9 | **598, timed out, 681** | 8 to 10 |

**An ordinary query costs no more on 1,200 stores than on 21.** The negative figure shows the noise of the stores' part there, which is a small difference of large numbers.
The cost is not flat between: 1,200 take about twice what 300 do. 21 stores are all polled before a read, and a large cluster polls only the window. What grows is the view that each round builds, a sixth of the query node's CPU on 300.
933's 22 ms on 300 stores was of a far busier machine and a larger job.

## Strong reads still ask every shard

A strong read must know that no other shard has been given a series of its job. So asking only the shards whose summaries match is not exact.

| Option | Why it is not built |
| --- | --- |
| Ask the deciding shard for the job's rows, and then the shards of their windows | Series that were placed by the plain hash are in no window. A selector may also match many keys |
| A write that adds a key waits until all query nodes have heard | Exact, but a new protocol on the write path: see 933 |

Rules and clients share their rounds, so each store's cost is bounded at any rate. A round of rules is for hundreds of jobs, and would ask most shards anyway.

## The smallest queries

For a lone client on six stores, answering polls is 17% of all CPU and sending them 9%. The stores' statfs and ReadDir for each poll were 3.4%, and are now done at most once in 250 ms.
Side by side, a query took 3.79, 3.90 and 3.92 ms before, and 3.73, 3.82 and 3.74 after. The rest is messages and waking threads ([375](375-the-floor-of-a-small-query.md)), so **one series and look-ups still lose to VictoriaMetrics.** We did not compare again.

## Naps are deleted

Stores napped only while no query node had had a read or a write for 8 s ([276](276-let-idle-stores-nap.md)). So a cluster that runs rules or takes writes gained nothing, by their design.
They cost a second clock in the replicas' loop, a second kind of lease, and 7 s to replace a leader. `8846e59e` removes them.
**It costs** a cluster that nobody uses: by 276 and the table above, 1,200 idle stores take at least twice the 4 cores that they did. We tried to time the old build beside the table's, but it printed nothing in the 110 s that it was given.
Idle query nodes still share one node's polls. An envelope keeps its field for idleness as 0, which keeps a peer of 0.3.0 awake.
