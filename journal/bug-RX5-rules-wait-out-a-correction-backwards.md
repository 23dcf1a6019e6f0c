# RX5: alerts go on after a correction of the clocks backwards

**Showed.** After all wall clocks were set back by 100 s, no rule ran for 100 s, and no new alert fired.

**Cause.** A group waits for the clock to pass its last evaluation. The clocks alone cannot say whether the jump was a correction or a fault, and after a fault it would resolve true alerts by old samples.

**Fix.** The senders are the second witness: the present is where they write. Once one writes at the wall clock's time, and none ahead of it, alerting rules are evaluated at that time.
They record no samples. Their state is stored in the milliseconds after the last evaluation, so a takeover works as ever, and no format changes.

**Test.** `rules.TestAlertsGoOnAfterACorrectionBackwards`, `TestAlertsDoNotGoByThePastWhileTheClocksAreWronglySetBack`, `TestAlertsWaitForTheSendersAfterACorrectionAndAnOutage`; `e2e.TestANewAlertFiresAfterACorrectionBackwards`.

**Cost.** Alerts still pause for 15 s and an interval, and for as long as a sender stays ahead. Those on series that have samples ahead of the clock wait for it ([RZ1](essay-rule-state.md#when-the-clocks-go-back)). A jump of under 30 s is waited out. Hellos have two more fields, which an older node ignores.

**Open, and no fix is possible** for recording rules: their series have values for those times, and a series keeps its first. Prometheus refuses such results too. An alert that reads them would be told the past, so it waits:
`TestKnownAlertsOnRecordedSeriesGoOnAfterACorrectionBackwards`.

At first an outage during the wait was not made up for. [266](266-make-up-for-an-outage-while-the-clock-is-set-back.md) mends that.

What is left is **no bug** ([733](733-check-the-verdicts-on-open-bugs.md)), so no test is expected to fail for it any more.
