# HU2: a query node that had been cut off asked the others too early

**Showed.** A query node was cut off over 50 writes, which two old disks then lost. All its links came back at once. In 5 of 14 runs it answered 200 without those writes, for good, while another refused the shard.

**Cause.** Links are dialled again each 100 ms. If a store's opened first, both calls of [HV1](bug-HV1-a-node-that-was-away-asks-the-others.md) failed at once on the other's last attempt, and the node never asked again.

**Fix.** The second call comes 100 ms after the first. The node then takes the reports, but goes on asking for 5 s. A late memory counts if it continues what the node had when it asked, and the log that it has gone by since lacks it.

**Test.** `feed.TestANodeRefusesALossThatAnotherTellsOfLate`, `TestALateMemoryIsTakenOnlyIfItShowsALoss`.

**Cost.** Beside a query node that is down, a start takes 0.1 s longer, and a shard that has stood still for over 2 s is heard of 0.1 s later.

**What stays** is part of H19: the node serves until a late memory comes, and for good if none does in 5 s. For two memories that have parted, see [HT1](bug-HT1-two-memories-that-have-parted.md) and [HT2](bug-HT2-a-stale-memory-stops-a-new-node.md).
