# TX5: a very slow disk beside a dead store keeps changing the leader (open)

**Showed.** In simulation: one store is dead, and another's syncs take 0.9 s. There are 7 to 11 terms in a minute, and writes stall for up to 40 s. It does not come from the fix of A9.

**Cause.** The slow store reads no message for two or three syncs, which is longer than its leader waits for a quorum, and about as long as an election lasts.

**Fix.** None yet, for want of time. A leader's patience and the length of an election could follow the sync times that peers report.

**Test.** `replica.TestKnownAVerySlowDiskBesideADeadStoreKeepsChangingTheLeader`, which is expected to fail.
