# R19: a group catches up for as long as it gains

This describes 0.1.0. [Entry 151](151-bound-catching-up-by-the-backlogs-end.md) has since bounded catching up.

**Showed.** A group that had not caught up after 5 minutes left a hole.

**Cause.** It skipped to the present, however well it was doing.

**Fix.** It goes on while it gains on the clock, or at twice the clock's pace if it has alerts. Groups that read it wait for as long. After a restart it goes on from its mark. It goes back as far as the seal, but spends at most 5 minutes on what is over 2 hours old, and none after a stop of over a day.
A group that must skip all the same fills the hole later, with the results of its recording rules, in its spare time.

**Test.** `rules.TestAGroupThatGainsGoesOnCatchingUp`, `TestRulesMakeUpForAnOutageOfHours`, `TestAlertsDoNotWaitLongForAnOutageOfHalfADay`, `TestASlowGroupMakesUpForAnOutage`.

**Cost.** Its alerts are late for longer, though no longer than the outage lasted. After an outage of over 2 hours they are up to 5 minutes later than before.
A result that fills a hole costs two queries (three near its end), and may delay the group's next evaluation by as long as that takes. Hellos have one more field.

**Open.** The hole stays if the seal gets into it first (`TestKnownAGroupWithNoTimeToSpareMakesUpForAnOutage`): evaluations must be made in order, so it is the price of alerts that are current.
It also stays in `ALERTS` and what is recorded of those: the alerts went on from their state before the hole, so what they would have been in it contradicts what is stored after it.
It stays if all query nodes restart. The marks then show where it is ([RV3](essay-rules-catching-up.md#readers-and-holes)), but not which rules left it, and that is when rules are most often changed. The definitions that [RS1](essay-rules-catching-up.md#alerts-that-are-new-or-edited) stores do not help: they are those of alerting rules. Nor would a stored hash of the recording rules be enough, since the hole may be that of a renamed source, which only memory knows of, and filling it would give wrong values. It stays where filling it would give wrong values: see [RW1](essay-rules-catching-up.md#filling-a-hole) and [RW2](essay-rules-catching-up.md#filling-a-hole). With a late window of minutes, a result must be written before a slow sender's backlog is in, or never.


**What failed.** Two ways to send an alert that began and ended in a hole (`TestKnownAnAlertThatBeginsAndEndsInAHoleIsSent`):

- **No skip after an outage.** Ten minutes after the backlog, alerts were still late in 8 of 8 stories of `TestAlertsAreAtThePresentTenMinutesAfterTheBacklog`, by 39 minutes in the first. That delays pages for live incidents, for the sake of one that is over.
- **Sending it afterwards.** We posted such alerts to Alertmanager 0.25. One with its end in the past reached no receiver. One that was sent as firing and then ended did page, as if it were live. And that end resolved a live alert with the same labels, though it lay 8 minutes before that one's start.
  Holding it back while such an alert is live was not built. It would still page for an incident that is over, and contradict the stored `ALERTS`.

A group that needs nine tenths of its interval takes nine times as long as the outage to make up for it, in any order. So no schedule fills every hole before the seal.

What is left is **no bug** ([733](733-check-the-verdicts-on-open-bugs.md)), so no test is expected to fail for it any more.
