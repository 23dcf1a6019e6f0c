# GM2: a folder that is put back loses its last writes (mended in part)

**Showed.** In simulation. Two stores acknowledge a write, and are killed before either has saved that it was committed. They return with old disks (H19), and the shard goes on from the third log, which lacks only that write.
When their latest folders are put back, the write is overwritten on both, and nothing is set aside. If the third log lacks any entry that a folder knows to be committed, that folder is set aside whole.

**Cause.** On disk the write looks like one that a deposed leader has left unfinished, which Raft must overwrite.

**Fix.** Each report says where its replica's log ended at the start. While a replica repairs its log, an entry that it and another voter were both found with counts as committed, since a quorum had it.
So the second of the two folders is set aside, or both if they return together. No peer has to remember anything, and no sync is added.

**Test.** `replica.TestFoldersThatArePutBackKeepTheirLastWrite`, `TestAFolderThatIsPutBackIsJudgedBeforeItsSnapshotComes`.

**Cost.** A field in each report. If both folders give way at once, the shard waits for `fanout recover`, as it does when they know of the commit.
Raft may overwrite an entry that a quorum has, if it got there after its term had ended. If both stores also restart just then, one leaves a needless copy. A repair no longer brings that about ([GQ1](essay-deleting-replicas.md#when-the-latest-disk-is-found)).

**What stays.** The first folder to return alone is overwritten. The write is then only on the other, and is erased there too if the first store restarts before that one returns.
`replica.TestKnownAFolderThatIsPutBackAloneKeepsItsLastWrite` is expected to fail.

Take a leader that alone had a write, went back to an older folder, and later got the first one back. That is one bad disk at a time and loses nothing, yet every disk and message is the same as here.
So whatever peers record about folders, a rule that keeps the write here also leaves a copy there, which `TestSimulation` forbids.

**Tried for the rest.**

- Peers remember the latest term in which each store's log has ended, and tell it. A replica whose log ends earlier was put back, and is set aside before any of its proposals is overwritten.
  That kept the write on a folder that returns alone. But seed 44 of `TestSimulation` then left a copy after old disks on one store, as the argument says.
- The leader saves its commit index before it answers. That keeps the write on its folder, though not on the follower's. It adds a sync to each write, and `TestStoresWithBusyDisksKeepTheirLeader` and
  `TestStoresThatAreSlowOnlyWhileTheyLeadStopGivingWay` then fail.
- A replica is set aside before it overwrites a write that it found in its log at its start. Only counted, not built: that is so here, but also in 3 of 60 seeds of `TestSimulation`, which lose nothing.
  So an ordinary outage would leave a copy of a shard for an operator to judge, and a full store could not rejoin. The entries alone would be small, but cannot be read without the samples before them ([GU5](bug-GU5-a-copy-with-a-gap.md)).

**Fixed** by [732](732-keep-what-a-replica-drops.md), which keeps those entries' samples (`replica.TestAFolderThatIsPutBackAloneKeepsItsLastWrite`).
