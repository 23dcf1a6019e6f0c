# R12: the stored state does not depend on the offset

**Showed.** Setting `--rule-query-offset` made a firing alert pending.

**Cause.** A group knew its alerts by the phase of their samples.

**Fix.** State is named by group and rule, and has the evaluation's own time: see [R3](bug-R3-store-a-groups-state.md). A series is marked as stale only after its last sample, which a larger offset may put ahead.

**Test.** `rules.TestAnAlertGoesOnThroughATakeover`.
