# TX1: a leader that limped could leave its shard with none

**Showed.** In simulation: one store was dead, the leader's syncs took 0.9 s, and the third store lacked the end of its log. Nobody led for as long as that lasted.

**Cause.** The fix of A9. Only the slow store could be elected, and it stepped down each time before it had sent anything.

**Fix.** It steps down only for a voter that has answered it in this term, and has what is committed.

**Test.** `replica.TestALeaderThatLimpsFirstHandsOnItsLog`.
