# GV1: a replica whose machine could not load gave up a log that its peers lacked

**Showed.** In simulation. A shard went on from two old disks (H19). The latest disk was then found, and its samples did not load. The replica took a peer's snapshot, and set nothing aside.

**Cause.** Where two logs no longer overlap, only the machines' timelines were compared. The log was dropped for the snapshot, or cut while that was on its way, or dropped at once by one of only two voters.

**Fix.** Each of the three needs a trace that shows the committed entries which the machine has not applied ([AW5](bug-AW5-a-damaged-last-replica.md)). A peer that has got as far and does not show them makes the replica give way.

**Test.** `replica.TestALogIsNotGivenUpForPeersThatLackItsEntries`, `TestOneOfTwoVotersKeepsALogThatTheOtherLacks`.

**Cost.** Reports to a replica that is catching up carry a trace. One that is damaged, and was also away for 32 changes of leader, leaves a copy for an operator to delete.

**Not a loss.** Seed 9000038 of `TestOperatorsLoseNothing`, far beyond those that CI runs, says that a write was erased. A replica that still awaited its samples cut its log on a peer's trace, a moment after the operator had moved both peers' folders away.
The write is in that replica's archive, which the test does not read, and in both folders. Had the cut come a moment earlier, the disks would be the same and the test content; no replica can know that a peer has gone since its last report.
The test is unchanged: if it counted the archive, it would miss a cut without a trace.
