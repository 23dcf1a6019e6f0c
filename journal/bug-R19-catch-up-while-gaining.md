# R19: a group catches up for as long as it gains

**Showed.** A group that had not caught up after 5 minutes left a hole.

**Cause.** It skipped to the present, however well it was doing.

**Fix.** It goes on while it gains on the clock, or at twice the clock's pace if it has alerts. Groups that read it wait for as long. After a restart it goes on from its mark.

**Test.** `rules.TestAGroupThatGainsGoesOnCatchingUp`.

**Cost.** Its alerts are late for longer, though no longer than the outage lasted.

**Open.** Catching up goes back 2 hours at most (`TestKnownRulesMakeUpForAnOutageOfHours`), since rules wait only 10 minutes for the senders, and alerts wait for the catching up. With a late window of minutes, a result must be written before a slow sender's backlog is in, or never.
