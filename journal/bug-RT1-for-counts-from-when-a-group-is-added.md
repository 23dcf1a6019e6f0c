# RT1: a new group's `for` counted from before its rules existed

**Showed.** On a first start, an alert on absence with `for: 15s` fired briefly, where a Prometheus's did not.

**Cause.** A new group begins 15 s in the past, so that a renamed one leaves no gap. Its alerts did too.

**Fix.** An alerting rule that has left no trace in the stores is not evaluated for times before the node loaded it. Since [RS1](bug-RS1-an-alert-that-is-edited-during-a-stop.md), that trace is a hash of its definition.
A first attempt went by whether the group had marks, so a second node took the rule for old. Now each node goes by the rule's own state, and the nodes need not agree.

**Test.** `rules.TestForCountsFromWhenAGroupIsAdded`. The Prometheus of `TestRulesAreThoseOfOnePrometheusThatNeverStopped` now has its alerts from when the nodes start, and the tests of templates count from the first evaluation after that.
The faults `rules` and `hostile-rules` relied on this bug: they wanted an alert with `for: 2s` to fire under 2 s after it was loaded. They now wait 5 s before the harm, and judge that alert from then.

**Cost.** A new alert is first evaluated when its group is next due, as in Prometheus. If all nodes are down at that time, that evaluation is not made up for.
