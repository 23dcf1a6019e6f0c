# R19: a group catches up for as long as it gains

**Showed.** A group that had not caught up after 5 minutes left a hole.

**Cause.** It skipped to the present, however well it was doing.

**Fix.** It goes on while it gains on the clock, or at twice the clock's pace if it has alerts. Groups that read it wait for as long. After a restart it goes on from its mark. It goes back as far as the seal, but spends at most 5 minutes on what is over 2 hours old, and none after a stop of over a day.

**Test.** `rules.TestAGroupThatGainsGoesOnCatchingUp`, `TestRulesMakeUpForAnOutageOfHours`, `TestAlertsDoNotWaitLongForAnOutageOfHalfADay`.

**Cost.** Its alerts are late for longer, though no longer than the outage lasted. After an outage of over 2 hours they are up to 5 minutes later than before.

**Open.** A group that is too slow for those bounds leaves a hole (`TestKnownASlowGroupMakesUpForAnOutage`). Its evaluations must be made in order, since each goes on from the last, so the hole is the price of alerts
that are current. Going back later for the recording rules alone was not tried. With a late window of minutes, a result must be written before a slow sender's backlog is in, or never.
