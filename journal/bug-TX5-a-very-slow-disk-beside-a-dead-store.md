# TX5: a very slow disk beside a dead store kept changing the leader (mended in part)

**Showed.** In simulation: one store is dead, and another's syncs take 0.9 s. There were 7 to 11 terms in a minute, and writes stalled for up to 40 s.

**Cause.** The slow store reads no message for two or three syncs, which was longer than its leader waited for a quorum, and about as long as an election lasted.

**Fix.** Stores report the slowest of their last nine syncs. If that is slow, and no packets are lost, a leader waits four times as long in addition (20 s at most), and so does a candidate that has no quicker voter in reach. The leader is now kept, and writes take two syncs.

**What stays.** One change of leader that needs the slow store's vote stops writes for up to 10 s at 0.9 s a sync, and 14 s at 1.5 s. The vote, the first entry and the write each wait for up to two syncs.
About a third is the slow store's wait for the dead leader, which it counts in ticks. We tried counting it by the clock, and letting the quick store campaign as soon as the leader was mute.
Over five seeds, the stall went from between 7.5 and 10.6 s to between 8.7 and 9.6 s at 0.9 s a sync, and from between 9.2 and 14.1 s to between 9.1 and 12.2 s at 1.5 s.
That is far from 5 s, and ticks are what keeps starved stores from deposing their leader, so we did not keep it.

**Beside a store that was rejoining,** no election succeeded until it had joined: 18 terms and no write in a minute, at 3 s a sync. A candidate took that store for a quicker voter in reach, though it gives no vote,
and so began the next term before the slow store's vote came. It no longer counts (`electionTicks`). That case now takes one term and 18 s, and at 0.9 s a sync 6 s in place of 16.

**Two slow disks** stay as they were. In 64 simulated restarts of the third store, the longest stall was 5 to 32 s at 0.9 s a sync, and 10 s to over a minute at 2 s. All timers of the two then run at one tick a sync,
and a new slow leader takes nine syncs to its first receipt. To mend that, the syncs would have to leave the event loop.

**Test.** `replica.TestAVerySlowDiskBesideADeadStoreKeepsItsLeader` and `TestAnElectionBesideARejoiningStoreWaitsForAVerySlowDisk`. `TestKnownAnElectionThatNeedsAVerySlowDiskTakesLong` and `TestKnownAnElectionBetweenTwoSlowDisksTakesLong` are expected to fail.

**Cost.** A number in the reports between stores.

[198](198-keep-syncs-on-the-event-loop-for-now.md) took the syncs out of the loop, and found that this does not end it. The sync under way, the vote, the first entry and the write are four syncs in a row, which at 1.5 s each exceed 5 s.

[852](852-acknowledge-before-the-next-sync.md) has a later attempt. With one slow disk, the stall fell from between 12 and 14.7 s to between 7.7 and 9 s. With two it stayed.
