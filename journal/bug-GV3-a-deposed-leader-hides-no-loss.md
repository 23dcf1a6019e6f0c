# GV3: a deposed leader's report hid the loss of two disks

**Showed.** In simulation, as a result of [GZ3](bug-GZ3-empty-replicas-take-the-leaders-word.md). A leader was paused, and the other two went on. One restarted on an old disk and heard how far the other had committed, which then lost its disk.
The leader woke, and the shard went on from its log, without asking for `fanout recover`.

**Cause.** Any report that said "I lead" overruled what was known to be committed.

**Fix.** It does so only while a quorum reports that it runs Raft in that term.

**Test.** `replica.TestADeposedLeaderDoesNotHideALoss`.
