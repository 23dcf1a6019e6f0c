# TX5: a very slow disk beside a dead store kept changing the leader (mended in part)

**Showed.** In simulation: one store is dead, and another's syncs take 0.9 s. There were 7 to 11 terms in a minute, and writes stalled for up to 40 s.

**Cause.** The slow store reads no message for two or three syncs, which was longer than its leader waited for a quorum, and about as long as an election lasted.

**Fix.** Stores report the slowest of their last nine syncs. If that is slow, and no packets are lost, a leader waits four times as long in addition (20 s at most), and so does a candidate that has no quicker voter in reach. The leader is now kept, and writes take two syncs.

**What stays.** One change of leader that needs the slow store's vote stops writes for up to 10 s at 0.9 s a sync, and 14 s at 1.5 s. The vote, the first entry and the write each wait for up to two syncs.
About a third is the slow store's wait for the dead leader, which it counts in ticks. Counting that by the clock was not tried, since it is what keeps starved stores from deposing their leader.

A scan in simulation also saw no write in 40 s beside a store that was rejoining, if the leader's syncs took 2 s or more, or both others' took 0.9 s. That was not traced, and has no test of its own.

**Test.** `replica.TestAVerySlowDiskBesideADeadStoreKeepsItsLeader`; `TestKnownAnElectionThatNeedsAVerySlowDiskTakesLong` is expected to fail.

**Cost.** A number in the reports between stores.
