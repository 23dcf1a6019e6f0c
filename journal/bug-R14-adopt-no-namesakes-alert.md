# R14: a rule adopts no namesake's alert

**Showed.** A failing rule repeated another group's alert 59 minutes after its end.

**Cause.** Stored alerts were found by name.

**Fix.** They are found by group and rule. A failing rule stores its state again, so that it outlasts the hour. A rule with no state takes from `ALERTS` only what no other rule may have written.

**Test.** `rules.TestAFailingRuleKeepsItsOwnAlertsAndNoOthers`.
