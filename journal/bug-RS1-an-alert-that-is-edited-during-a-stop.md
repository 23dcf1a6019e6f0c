# RS1: an alert that is edited during a stop makes up for it with its new expression

**Showed.** During a stop of 8 minutes, a new group was to record `x`, and an old alert with `for: 5m` was changed to `absent(x)`. At the start that fired, and soon ended.

**Cause.** As in [RT3](bug-RT3-a-rule-that-is-added-during-a-stop.md), but the rule keeps its name and labels, and so its state. An added rule that replaces one of its name is taken for that one too.

**Open.** Not tried, for want of time. No mark says which expression made it. With that stored, the rule could leave the stop out, but its alerts that fire would then lack `ALERTS` for it,
and the rules that read those would record wrong values. They would have to leave the same times out, and holes are a whole group's.

**Test.** `rules.TestKnownAnAlertThatIsEditedDuringAStopCountsFromThen`.
