# GU1: a leader that had slept through a move deleted a write that it took on waking

**Showed.** In simulation, in 8 of 8 seeds. A leader was paused and cut off while its shard moved. It woke beside two old disks (H21), which followed it in its old term, and it acknowledged a write.
All three were killed before it had saved that commit. When it heard of the move, it deleted its replica.

**Cause.** [AW1](bug-AW1-a-revival-that-the-machine-has-not-seen.md) takes entries beyond the saved commit for unacknowledged, if the successor has followed their leader in that term. Any leader that is cut off leaves such entries.

**Fix.** A leader steps down if one voter has restarted, and every other has too or has been silent for 5 s (but see [GT3](bug-GT3-a-restart-beside-a-slow-disk.md)). So its next writes are in a new term.

**Open.** If its clocks stood still in the pause, and it hears of only one restart, it takes the other follower for present. Its log then looks like that of any leader that was cut off.
Setting all those aside would leave copies after ordinary moves, and saving the commit before each answer would add a sync to every write. Neither was tried.

**Test.** `replica.TestALeaderThatSleptThroughAMoveLosesNoWrite`, `TestKnownALeaderWhoseClockStoodStillLosesNoWrite`.

**Cost.** An election, where a leader had lost its quorum anyway.
