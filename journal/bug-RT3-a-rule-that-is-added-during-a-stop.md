# RT3: an alerting rule that was added during a stop made up for times before it existed

**Showed.** During a stop of 8 minutes, a new group was to record `x`, and an old one was given an alert on `absent(x)` with `for: 5m`. At the start that fired, and soon ended.

**Cause.** The old group makes up for the stop with the rules that it has now. The new one makes up for nothing, and since [RU1](bug-RU1-an-added-group-leaves-no-hole.md) leaves its readers no hole.

**Fix.** That of [RT1](bug-RT1-for-counts-from-when-a-group-is-added.md). A rule that has only been moved or given other labels still makes up for the stop, so that what reads its `ALERTS` finds them.
A node that ran meanwhile knows that from its files, and one that starts from the rule's stored definition.

**Test.** `rules.TestAnAlertThatIsAddedDuringAStopCountsFromThen`, `TestAnAlertThatGetsOtherLabelsMakesUpForAStop`, `TestAnAlertThatBeginsDuringAStopCountsFromThen`.

**Cost.** If a rule was both moved and given other labels, and all nodes were stopped, it counts as new: its `ALERTS` and its `for` begin at the start, as in Prometheus.
A rule that is edited, and not added, is [RS1](bug-RS1-an-alert-that-is-edited-during-a-stop.md).
