# RT3: a rule that is added during a stop makes up for times before it existed

**Showed.** During a stop of 8 minutes, a new group was to record `x`, and an old one was given an alert on `absent(x)` with `for: 5m`. At the start that fired, and soon ended.

**Cause.** The old group makes up for the stop with the rules that it has now. The new one makes up for nothing, and since [RU1](bug-RU1-an-added-group-leaves-no-hole.md) leaves its readers no hole.

**Open.** What was tried for [RT1](bug-RT1-for-counts-from-when-a-group-is-added.md) was not tried on old groups: an alerting rule whose labels were changed during the stop has no state either.
Its `ALERTS` would lack the stop, and the rules that read those would record wrong values.

**Test.** `rules.TestKnownAnAlertThatIsAddedDuringAStopCountsFromThen`.
