# A4: a restart beside a dead store stopped the shard

**Showed.** A store died, and a peer restarted 5 s later. Writes got 503 until the first was back.

**Cause.** A restarted replica must hear every other voter, and the dead one kept its vote for 25 s.

**Fix.** A store that gets SIGTERM has the leader demote a voter that has been silent for 3 s, and stops once that is committed. After SIGKILL no fix is possible: see [H22](bug-H22-a-disk-cannot-prove-that-it-is-the-latest.md).

**Test.** `replica.TestAStoreRestartsCleanlyBesideADeadOne`; and for SIGKILL, `TestKnownTwoFaultsCloseTogetherStopWrites`, which is expected to fail.

**Cost.** The silent store may be only cut off or paused, for as little as 3 s. It cannot get its vote back from one voter of two ([A6](bug-A6-two-voters-need-both.md)), so writes then stop until the stopped store returns,
although two stores run. Before, they went on once the cut had healed. If the stopped store never returns, the shard needs `fanout recover`.
The fix stays, since a store that is restarted is back in seconds and a dead one may take days. `replica.TestKnownAShortCutDuringACleanStopStopsWrites` is expected to fail.

This was later changed by [148](148-prove-a-disk-current-by-marks.md).
