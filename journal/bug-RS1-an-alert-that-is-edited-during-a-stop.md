# RS1: an alert that was edited during a stop made up for it with its new expression

**Showed.** During a stop of 8 minutes, a new group was to record `x`, and an old alert with `for: 5m` was changed to `absent(x)`. At the start that fired, and soon ended.

**Cause.** As in [RT3](bug-RT3-a-rule-that-is-added-during-a-stop.md), but the rule keeps its name and labels, and so its state. An added rule that replaced one of its name was taken for that one too.

**Fix.** With its mark, a group stores a hash of each alerting rule's name, `expr`, `for` and `keep_firing_for`. A rule is evaluated for a time before the node loaded it only if that hash was stored just before.
Otherwise its alerts are carried through those times as they are, with their `ALERTS`, so what reads those finds them. One that fires goes on firing, and one that is pending keeps what it has served, as over a restart of Prometheus.
At the load the new definition takes them over, as at a reload. This replaces the guess from `ALERTS` of whether a rule is new.

Storing the old expression, and making up for the stop with that, would be wrong too: the same edit may rename the recorded series that it reads.

**Test.** `rules.TestAnAlertThatIsEditedDuringAStopCountsFromThen`, `TestTheAlertsOfARuleThatIsEditedDuringAStopStayAsTheyAre`, `TestAShorterForDoesNotHoldForTheStopBeforeIt`,
`TestAnAlertThatIsOnlyMovedOrAnnotatedMakesUpForAStop`, and the random stories of `TestNoEditHoldsForTheTimeBeforeIt`.

**Cost.** One more series for each alerting rule, and a sample at each evaluation, in a write that is made anyway. Up to two more reads when a node that has just started takes over a group that is late.
An edited rule misses what began and ended during the stop. So does any rule in the stop for an upgrade from a version that stored no hash, and one that is both moved and given other labels while all nodes are stopped.
