# GM2: a folder that is put back loses its last writes (open)

**Showed.** In simulation. Two stores acknowledge a write, and are killed before either has saved that it was committed. They return with old disks (H19), and the shard goes on from the third log, which lacks only that write.
When their latest folders are put back, the write is overwritten on both, and nothing is set aside. If the third log lacks any entry that a folder knows to be committed, that folder is set aside whole.

**Cause.** On disk the write looks like one that a deposed leader has left unfinished, which Raft must overwrite.

**Tried.**

- The leader saves its commit index before it answers. That keeps the write on its folder, though not on the follower's. It adds a sync to each write, and `TestStoresWithBusyDisksKeepTheirLeader` and
  `TestStoresThatAreSlowOnlyWhileTheyLeadStopGivingWay` then fail.
- A replica is set aside before it overwrites a write that it found in its log at its start. Only counted, not built: that is so here, but also in 3 of 60 seeds of `TestSimulation`, which lose nothing.
  So an ordinary outage would leave a copy of a shard for an operator to judge, and a full store could not rejoin. The entries alone would be small, but cannot be read without the samples before them ([GU5](bug-GU5-a-copy-with-a-gap.md)).

To tell the two cases apart, peers would have to save which of a store's folders they last followed. That changes the log's format and the poll, and was not tried.

**Test.** `replica.TestKnownAFolderThatIsPutBackKeepsItsLastWrite` is expected to fail.
