# HX6: the way back to a copy works at an operator's pace

**Showed.** With 10 s between its steps, the manual's way back to a copy ended in "the shard has a leader".

**Cause.** The store that stopped first lost its vote, so the other two started again without it. The test took all steps in one instant.

**Fix.** The store with the copy starts first, and so has its vote again when the others restart.

**Test.** `store.TestTheManualsWayBackToACopy`, which now takes its time.
