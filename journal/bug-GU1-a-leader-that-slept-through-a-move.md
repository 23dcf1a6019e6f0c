# GU1: a leader that had slept through a move deleted a write that it took on waking

**Showed.** In simulation, in 8 of 8 seeds. A leader was paused and cut off while its shard moved. It woke beside two old disks (H21), which followed it in its old term, and it acknowledged a write.
All three were killed before it had saved that commit. When it heard of the move, it deleted its replica.

**Cause.** [AW1](bug-AW1-a-revival-that-the-machine-has-not-seen.md) takes entries beyond the saved commit for unacknowledged, if the successor has followed their leader in that term. Any leader that is cut off leaves such entries.

**Fix.** A leader ignores the answers of a process that has started since its election, until a read index has confirmed its lead without that process. If too few are left for that, or they take over half a second while the restarted one is ready, it steps down.
So no write is committed in a term after a later leader was elected, whatever the disks. See also [GM1](bug-GM1-a-write-that-a-later-term-committed.md).

At first the leader stepped down if one voter had restarted and the other had been silent for 5 s. That failed if its clocks had stood still, and needed an excuse for slow syncs
([GT3](bug-GT3-a-restart-beside-a-slow-disk.md), [VV4](bug-VV4-a-message-that-waited-out-a-pause.md)). The rule now reads no clock, and that code is gone.

**Test.** `replica.TestALeaderThatSleptThroughAMoveLosesNoWrite`, with the leader or a follower as the last replica; `TestWritesDoNotWaitForASlowDiskOnceTheOtherFollowerIsBack`.

**Cost.** A round of heartbeats when a follower restarts, while that is polling anyway. An election, if the other follower is slow or out of reach just then: in simulation, writes then stall some 0.3 s longer.
