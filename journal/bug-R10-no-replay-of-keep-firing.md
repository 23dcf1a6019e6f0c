# R10: keep_firing_for is stored, not replayed

**Showed.** With `keep_firing_for: 7d`, a new owner had done nothing after 150 s.

**Cause.** It replayed every interval of that week.

**Fix.** The time is in the stored state: see [R3](bug-R3-store-a-groups-state.md).

**Test.** `rules.TestAnAlertGoesOnThroughATakeover`.
