# Audit the new mechanisms on separate machines

## The question

Do HA copies, the record of rules, tombstones, replicated exemplars and the replicas' marks hold together under a real loss of power, real partitions, and a machine that is replaced and then wakes?
One machine cannot say: a kill keeps its page cache, and its nodes cannot give one name two addresses. Seven machines are the fewest with three zones, two query nodes, a client and a spare.

## What ran

A model that wrote none of the code ran it: three machines of stores, two of query nodes and a spare, with 2 cores each, and a client with 4. A loss of power dropped unsynced writes, and the marks were then cleared as by a reboot.
`fanout-lab witness` ran with 600 series. A second client, whose values follow a formula, wrote plain series, exemplars and an HA pair with takeovers. It also deleted series and sent them again, and stood in for Alertmanager. Three groups of rules ran from files.

| Run | Build | Late window | What was done |
| --- | --- | --- | --- |
| 1, 13 minutes | 0.3.0, then `42e65c42` | 2h | An upgrade by zones, and its finish. Power lost in a zone, in another during a split, on a query node, and twice everywhere. A zone and a query node cut off for 45 s, a one-way cut, a pause, an empty disk. Rule files edited, spoiled and mended. A woken machine. Two old disks beside a lagging third, with emptied query nodes |
| 2, 6 minutes | `36849e68` and the first fix of AU1 | 1m | Power lost in two zones in turn. A machine wakes beside its running successor, which then loses power. A woken machine. Power lost everywhere |
| 3, 5.5 minutes | `ea549a08` and the final fix | 1m | The same, and rule files edited and spoiled |

In *a woken machine*, zone a is frozen and replaced at a new address. Zone c is cut off for 12 s of writes. The successor loses power, zone b is cut off, the old machine wakes beside c, and the topology gives it its address back.

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| The witness's acknowledged samples | 1,374,450 | 699,197 | 615,376 |
| Its answers | 84,488 | 43,259 | 36,684 |
| Its slowest answer and write that no fault excuses, in ms | 562, 480 | 223, 483 | 201, 452 |
| The second client's acknowledged samples: plain, HA | 46,500, 2,988 | 22,500, 1,500 | 18,900, 1,344 |
| Its answers | 6,295 | 3,373 | 2,759 |
| Its exemplars | 1,860 | 900 | 756 |
| Its deletions; resends refused at version 4 | 47; 41 | 23; 23 | 23; 23 |
| Samples lost, and wrong answers | 0 | 0 | 0 |

## The promises

| Promise | What the records show |
| --- | --- |
| 1 to 3: exact, fresh, strong, repeatable, the seal | Held. In runs 1 and 2, samples that were not yet due came and went, as the promises allow |
| 4: whole or nothing | No answer was partial. A query node that was cut off with one zone refused the present after 25 s, which is [RC1](bug-RC1-last-replica-stops-after-24-s.md) |
| 5: P26 | Held for each fault of one zone, but see AU1 below |
| 7: durable | Held. Beside the woken machine the shards took no write until zone b was back. On two old disks they stopped and said why, until one latest folder was put back. After each run, each zone alone gave the same bytes as a strong read, for all samples and exemplars |
| 9: L2 | The upgrade failed no request at a running node. Its finish hid one scrape of the pair, as [Upgrading](../docs/upgrading.md#ha-pairs-from-030) says |
| P42: HA pairs | Each sender's samples were all stored. Each of six takeovers left a gap of 12 or 13 s, with scrapes of 5 s, and no answer mixed senders |
| P55 to P58: rules | No evaluation was missing or wrong. No time had both versions of the edited rule. The true alert never resolved or started over, and the false one never fired |
| P14, P40: deletions | No deleted series or exemplar showed again at version 4. Before the finish, all six resends were stored, as documented |

**One bug:** [AU1](bug-AU1-a-woken-machine-beside-its-successor.md), which is fixed. No judge found it, since run 1 excused all failures while the machine woke. It showed in `fanout status`, where the third store was polling too.

## The checkers

- The judge reported one sample that was added to an acknowledged write of the record and never sent. The second client's checker reported one that was taken from the last read, and one from a reply.
- That checker first reported four kinds of violation in run 1 that it should not have, and was corrected for the same record. Two were reads from before the first sample, one was rules after the senders had stopped, and one was the scrape at the finish.
- The judge was told that HA senders wrote, for which `fanout-lab judge` has no flag. It took about four minutes for 109,000 reads.
- One store found its blocks cut short after the last loss of power in run 1. Its folder was the copy that `cp` had made, which nobody had synced. It repaired itself from a peer.

## Not tried

Promises 6 and 8, and the p99 of promise 5, since the load was light. Nor clocks, full or slow disks, tenants, TLS, OTLP, backups and restores, hidden hours, going back to 0.3.0, a snapshot with memory, or the posting of dropped writes.
Only run 3 had the final fix, and it had no upgrade, split or old disks. No run had changes after `ea549a08`.

## Again, after the last fixes

Another model, which wrote none of the code, repeated this on `a832bf8b`, once, for 9.5 minutes on seven machines of two cores. The cluster began on 0.3.0, was upgraded zone by zone with one zone going back, and was finished.
It then lost power in one zone and on all nodes, was partitioned, lost a disk, and had a frozen store replaced and woken. Rule files were renamed, spoiled and mended meanwhile.

Nothing was lost and no answer was wrong, among 1,021,087 acknowledged samples and 76,224 answers. Four HA takeovers left gaps of 12 to 13 s. All 30 resends of deleted samples after the finish were refused.
Beside the woken store, its successor compared logs again after three healed partitions, which stopped it for 0.1 s. Old disks, splits, backups, tenants, clocks and overload were not tried.
