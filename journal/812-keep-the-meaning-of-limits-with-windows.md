# 812: Keep the meaning of limits on series with windows

## Problem

`--max-series` and the limits of a job and a metric count in each shard, and the manual says that a cluster admits about as many times more as it has shards. A job on 6 shards of 402 would be refused at a 67th of that.
A tenant's limit is counted by query nodes over the whole cluster, and needs nothing.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Scale each limit by the job's window | A rule of `Apply` would depend on rows, and the limit on a shard protects its memory, which does not scale |
| Widen once a limit is met | The first shards stay full, and the whole ring includes them. So refusals would begin while the others are nearly empty |
| **Keep far from the limits, and leave the shards that meet one** | Chosen |

## Choice

A narrow window holds at most a sixteenth of the least of the three limits, and a window that is widened for that reason takes other triples. So a job reaches the whole ring with little stored unevenly.

A limit can still be met, by a job's many namespaces together, by a metric of many jobs, or by stored series. The shard then turns the series back. The key gets nine times as many triples, and none of those that it has left since the last review.
After three such moves on 134 triples it has the whole ring, where a refusal is final.

In the simulation of 96 shards, with limits of 20, 1,000 and 50,000 and a job in 1 or 50 namespaces, the first refusal came at 95 to 100% of the limit times the shards. A test holds 12 real stores to three quarters, which leaves room for the hash's noise.

**Cost.** A tight limit gives wide windows. In a cluster that is full everywhere, each key with new series goes to the whole ring before it is refused.
