# R6: a namesake silences no group

**Showed.** A slow group sent nothing for 20 minutes.

**Cause.** It took another group's `ALERTS` of the same name for evaluations that it had already told of.

**Fix.** State is by group and rule, and nothing is evaluated in silence any more: see [R3](bug-R3-store-a-groups-state.md).

**Test.** `rules.TestASlowGroupIsNoTakeover`.
