# A10: a disk that turned slow held writes

**Showed.** A leader's syncs began to take 0.9 s, and writes took up to 6.4 s. It was seen once.

**Cause.** A disk counted as slow only after five syncs, and the handover took more.

**Fix.** A9's rule acts after two, and the leader steps down without a handover.

**Test.** `replica.TestALeaderThatLimpsGivesWayForGood` holds the change of leader to 4 s. With steady load the old code met that too in the simulation, so the case that was seen has no test that fails without the rule.
