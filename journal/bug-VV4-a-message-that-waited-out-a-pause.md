# VV4: a message that had waited out a leader's pause showed its sender present

**Showed.** In simulation: the loss of [GU1](bug-GU1-a-leader-that-slept-through-a-move.md), with clocks that ran. It took only a message of the follower out of reach that was still unread when the leader woke.
The write was lost in 17 of 24 runs, most with a slow follower. Now it is in none.

**Cause.** A follower's silence was counted from when its last message was read. Since [GT3](bug-GT3-a-restart-beside-a-slow-disk.md) any message counted.

**Fix.** At first it was counted from when the message was sent. GU1's rule now measures no silence at all.

**Test.** `replica.TestALeaderThatSleptThroughAMoveLosesNoWrite`.
