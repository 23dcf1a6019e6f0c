# Audit windows and skipping on separate machines

## The question

Does each series stay on one shard, and does every read find it, while jobs change their windows during real losses of power and real partitions?
One machine cannot say: a kill keeps its page cache, and its processes cannot be cut off from some peers only. Ten machines are the fewest with three zones of two machines, three query nodes and a client.

## What ran

A model that wrote none of the code ran `e66f6abc` once, for ten minutes: 72 stores on six machines of 4 cores, three query nodes of 2, and a client. The cluster had `--placement windows`, `--tenants` and a late window of 1m.
A loss of power dropped unsynced writes, and the marks were then cleared as by a reboot.

Its client wrote values that follow a formula. Twelve jobs grew, two of them HA pairs with takeovers, and two new jobs began every 2 s. The kin `a` and `b` went in separate requests, to any query node, and `b` began up to 28 s later.
It sent a request again after 3 s, to another node, and one in eight twice at once. It also backfilled, and deleted series and sent them again. It asked by job and namespace for samples, counts, ranges and `a / b`, three in eight of them strong.
A second such client, four times as large, joined after 200 s under other tenants. The stores' machines were over 90% busy at the end. `fanout-lab witness` ran beside them, and three rules came from a file.
Of the growing jobs that were looked at, all but one had 3 to 8 generations by the end.

| Seconds | What was done |
| --- | --- |
| 18 to 105 | A query node paused. Power lost in zone a. The setting changed to `hash` and back. Zone b cut off with a query node for 25 s |
| 120 to 182 | All three stores of shard 0 down for 20 s. A query node and a machine paused. Power lost on a query node |
| 190 to 206 | Growth to 90 stores with 30 splits, during which a machine lost power |
| 280 to 340 | A whole triple restarted while shard 0 had one replica. Then shard 0's three restarted while another triple had one |
| 354 to 456 | The setting changed and changed back. A one-way cut of zone c. Power lost on all stores. A disk of shard 0 emptied, a query node paused for 20 s, and a backup |
| 475 to 576 | Power lost everywhere. Three zones cut from each other for 15 s. Zone b paused, and then a query node |

| | First client | Second client | Witness |
| --- | --- | --- | --- |
| Acknowledged samples | 6,028,730 | 15,918,205 | 762,671 |
| Answers | 21,887 | 5,997 | 62,713 |
| Deletions; resends of their samples refused | 43; 43 | 24; 24 | |
| Samples lost or doubled, series read twice, and wrong or partial answers | 0 | 0 | 0 |

## The promises

| Promise | What the records show |
| --- | --- |
| P1, P2, P13, P17, P39: exact, fresh, strong, repeatable, resends count once | Held, with skipping, and for `a / b` across generations |
| P3, P25: whole or nothing, and one replica is enough | Every read got 503 while shard 0 was down. Reads other than strong ones resumed within 2 s of a triple's restart, while shard 0 or another shard had one replica |
| P14, P40: backfill and deletion | Held |
| P26: writes resume within 5 s | The judge found no breach. Its slowest write that no fault excuses took 2.7 s |
| P38, P43, P45: durable | Held. Zone a alone, which had the emptied disk, also gave right answers about the first client's series |
| P42: HA pairs | Each sender's samples were all stored. The longest gap was 18 s, with scrapes of 2 s |
| P50: backups | The backup was restored on one machine. It had all that the first client had been told was stored, and no series was read twice after another sample for each plain one. With 102 stores on four busy cores, the shards took 71 s to catch up with placement |
| P55 to P57: rules | 336 recorded values were right, and none was missing between the first and the last |
| [Deleting](../docs/deleting.md): which writes get 503 | **Broken with windows:** [AD1](bug-AD1-a-deletion-refuses-other-new-series.md) |

On one machine, with 24 stores, one triple and then two more with shard 0 were restored under load. No series was read twice, and nothing outside the restores' reach was lost.
With 9 stores, eight ways to restart whole triples gave the same statuses with windows as with the hash. One store that restarts without either peer answers nothing under both.

## The checkers

- The client's checker reported samples that were moved in its record. It also reports requests that are still under way, so only its runs on whole records count.
- In the restore on one machine, it took a change of sender after exactly 10 s for a mix. The code allows that spacing, so the checker was corrected before the run on machines.
  It also reported a resend of a deleted series. The restore had taken that series away before the deletion, so there was no tombstone.
- The witness did not make its last reads, since its topology file still had version 1. They were made three minutes later and added to its record. The judge was told that HA senders wrote.
- The judge found the seal 26 s later than P20 allows in those last reads, and in no others. They came 32 s after a further cut of two zones, with no sender running, and the seal stood where that cut had begun. The judge had not been told of that cut. Once it was, it found no violation in the same record.

## Not tried

Promises 6, 8 and 9, and the p99 of promise 5. Nor clocks, slow or full disks, old disks, `recover`, TLS, OTLP, exemplars, alerts, limits on series, expiry, or the hourly reviews of windows and summaries.
No restore ran on separate machines, and no shard was seen to hand a series over after one. Zones b and c were not read alone.
