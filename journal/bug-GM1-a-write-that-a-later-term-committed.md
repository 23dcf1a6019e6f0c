# GM1: a write that a later term committed was acknowledged, and then deleted

**Showed.** In simulation: the loss of [GU1](bug-GU1-a-leader-that-slept-through-a-move.md), with clocks that ran. The leader took the write on waking, stepped down as it should, and was elected again at once.
The new term's first entry committed the write, and it was acknowledged. No disk had saved a commit of the new term, so it looked like one that the old term had left unfinished.

**Cause.** A proposal was acknowledged when it was applied, whoever had committed it.

**Fix.** A write is acknowledged only if its own leader committed it, in its own term. Any other gets the error of a leader that has changed, and is sent again.

**Test.** `replica.TestALeaderThatSleptThroughAMoveLosesNoWrite`.

**Cost.** Writes that are under way when a leader is deposed are sent again, even if the next one commits them within a heartbeat.
