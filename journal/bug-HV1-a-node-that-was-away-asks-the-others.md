# HV1: a query node that has lost sight of a shard asks the others

**Showed.** A query node was paused over 50 writes, and two stores then returned with old disks. It answered 200 without those writes, for good, while the other query node refused the shard.

**Cause.** The old disks' log continued all that it had heard.

**Fix.** Before it takes a report of another era that is over 2 s ahead of what it has heard, it takes over what the other query nodes remember, as at its start ([H19](bug-H19-remember-what-two-old-disks-lack.md)).

**Test.** `feed.TestANodeThatHasMissedWritesRefusesWhatAnotherRemembersToBeLost`.

**Cost.** Beside a silent query node, a shard that has stood still for over 2 s is heard of 0.4 s later.

**What stays** is part of H19: the others are out of reach for the next 5 s ([HU2](bug-HU2-a-node-goes-on-asking.md)), or the whole loss takes under 2 s. A memory that has parted from the node's own is never taken later,
since one node with a stale file, or one that uses a revived group (H21), would then stop all the others.
