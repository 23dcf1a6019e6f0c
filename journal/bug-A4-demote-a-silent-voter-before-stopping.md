# A4: a restart beside a dead store stopped the shard

**Showed.** A store died, and a peer restarted 5 s later. Writes got 503 until the first was back.

**Cause.** A restarted replica must hear every other voter, and the dead one kept its vote for 25 s.

**Fix.** A store that gets SIGTERM has the leader demote a voter that has been silent for 3 s, and stops once that is committed. After SIGKILL no fix is possible: see [H22](bug-H22-a-disk-cannot-prove-that-it-is-the-latest.md).

**Test.** `replica.TestAStoreRestartsCleanlyBesideADeadOne`; and for SIGKILL, `TestKnownTwoFaultsCloseTogetherStopWrites`, which is expected to fail.

**Cost.** If the stopped store never returns, the shard needs `fanout recover` even once the silent one is back.
