# R5: an alert's own labels are stored

**Showed.** A takeover made a firing alert pending, if a templated label was empty.

**Cause.** `ALERTS` has the raw template there, so the hashes differed.

**Fix.** The stored state has the alert's labels: see [R3](bug-R3-store-a-groups-state.md).

**Test.** `rules.TestAnAlertGoesOnThroughATakeover`.
