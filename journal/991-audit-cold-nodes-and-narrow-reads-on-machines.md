# Audit cold nodes and narrow reads on separate machines

## The question

Does each series stay on one shard when a cold query node probes only a few series of its target, and is a read that polls only its job's shards still fresh and whole, during real losses of power and real partitions?
One machine cannot say: a kill keeps its page cache, and its processes cannot be cut off from some peers only. Ten machines are the fewest with three zones of two machines, three query nodes and a client.

## What ran

A model that wrote none of the code ran `2a411ec1` once, for 14.5 minutes: 54 stores with 108 shards on six machines of 4 cores, three query nodes of 3, and a client. The cluster had the default placement, `--tenants` and a late window of 90 s.
A loss of power dropped unsynced writes, and the marks were then cleared as by a reboot. A *cold* restart killed a query node and emptied its folder.

The client shares no code with Fanout. Its values follow a formula, and it notes when each sample was first sent and when it was acknowledged. From those times the checker works out the least and the most that each answer may hold.

- Fifteen jobs grew and churned, and a small job began every 4 s. Two jobs were HA pairs, with a takeover every 150 s.
- A target's series began in three parts, up to 200 s apart, so that a probe of one part could mislead about another. The parts went in one request or in several.
- Series came by remote write 1.0 and 2.0 and by OTLP, each by more than one. A request was sent again after 4 s or more, to any node, and some twice at once. A sixth of the senders lagged by up to 20 s.
- One tenant in three was backfilled, and had running and old targets deleted.
- It asked for samples, sums, counts, ranges, `a / b`, series and label values, by job, by namespace and by tenant. It asked sealed questions again. Four rules came from files.

Two more such clients joined after 144 s under other tenants, one with larger jobs and one with smaller.

| Seconds | What was done |
| --- | --- |
| 40 to 155 | Cold restarts of one query node and of all. One paused. Power lost in zone a. Zone b cut off with a query node for 40 s |
| 175 to 246 | All three stores of shard 0 down for 15 s. Growth to 72 stores with 12 splits, during which a machine lost power, a query node restarted cold and another paused |
| 280 to 450 | A one-way cut of zone c. A query node that reached only zone c. Power lost on all stores. Zone b and a query node paused |
| 465 to 580 | Four disks of zone a emptied. Three zones cut from each other. Power lost on all query nodes. SIGTERM for zone c, and for a query node |
| 595 to 695 | A query node lost a fifth of its packets beside a slow disk. A whole triple killed, with a store of shard 0. A query node cut from all stores |
| 710 to 795 | Power lost everywhere. Zone a cut off with a query node. A cold restart of all query nodes |

| | First client | Larger jobs | Smaller jobs |
| --- | --- | --- | --- |
| Acknowledged samples | 18,322,449 | 74,432,575 | 5,651,872 |
| Series | 150,656 | 621,847 | 59,943 |
| Answers; strong ones | 81,130; 23,247 | 20,647; 6,224 | 79,912; 22,901 |
| Sealed answers compared with an earlier one | 9,043 | 1,997 | 8,624 |
| Deletions | 30 | 20 | 19 |
| Samples lost or doubled, series read twice, and wrong, partial or changed answers | 0 | 0 | 0 |

## The promises

| Promise | What could break it | What the records show |
| --- | --- | --- |
| P1, P39: each sample counts once | Probes, the hashing of new series, resends, splits | Held, also for `a / b` |
| P2, P13: fresh and strong | Polling only a job's shards, shared rounds of strong reads | Held. 176 answers lacked a sample of over 5 s, all during the three cuts that left a query node with one zone and no other |
| P9: look-ups | Remembered examples of values | Held. See below for HA pairs |
| P3, P24: whole or nothing | Skipping | No answer was partial. Every read that failed got 503, or no reply |
| P17, P20, P21: sealed answers | Caches on disk, splits | No answer changed, and no node's seal moved back. The seal stood still for the last 6 minutes of faults, and was in step 3 minutes after the last |
| P14, P40: backfill and deletion | Probes and endings | Held. **But new series waited for over 10 s after one deletion, with all nodes up:** [AE1](bug-AE1-one-moving-lead-fails-a-round-of-endings.md) |
| P38, P43, P45: durable | The OTLP reader | Held. Zone a alone, which had the emptied disks, gave 924 right answers about all of the first client's jobs |
| P42: HA pairs | | Each series read once, with no gap over the bound. Each sender's last 4 minutes were all stored |
| P55 to P57: rules | Turns at a query node's cores | 696 evaluations were right, and none was missing between the first and the last |

A query node that started cold with an outdated topology file, during a cut, took 6 s to fetch the new one. Its 503s meanwhile named the shards that it did not know, with an empty list of reasons.

On one machine, 1,390 random OTLP requests with odd names, values, flags and buckets gave the same statuses and the same 12,847 series before and after [the new reader](942-read-usual-otlp-in-place.md), under two ways of naming.
The faults `deletions`, `reshape`, `old-majority` and `growth`, which CI now runs only with windows, each passed once under the plain hash.

## The checkers

- In a dry run, the checker reported samples that were moved in its record or struck from it.
- It first reported 68 look-ups that listed an HA series with no sample in their window. A takeover ends the series that the new leader lacks by a stale marker, and a look-up counts that marker, as Prometheus's does.
  The checker was then told of the takeovers' times, and found no other among the same look-ups.
- The first comparison of OTLP found no difference since every request had a bad tenant's name. Its count of series showed that.

## Not tried

Promises 5, 6, 8 and 9: the stores' machines were about half busy when looked at, and the client also chose nodes that were cut off, so its times do not judge P26. Readiness was not recorded.
Nor clocks, full or old disks, `recover`, backups, TLS, native histograms on machines, alerts, limits, retention, overrides, the bucket, or a cache that passes between builds. No stage ran out of memory. The run was too short to be sure of any thinning.
