# WR3: alerts on a bad file's `ALERTS` were resolved, or paged

**Found by** a model that tested the fix of [RS4](bug-RS4-readers-of-a-bad-file-go-on.md). 0.2.0 has it too.

**Showed.** After a restart beside a bad file, an alert on the count of its `ALERTS` was resolved. One with `unless ALERTS` paged, and so did one with `unless` and a recorded series.

**Cause.** The fix looked only at recording rules, and only at alerts that end.

**Fix.** The `ALERTS` of such a file keep alerts firing as its recorded series do.

**Still open.** An alert can begin for want of such a series. Without the file's rules, a node cannot tell whether that series would have ended by now. If it would, the page is a true one, and to hold it back loses it. This stays open as a part of RS4.

**Tests.** `rules.TestAnAlertOnTheAlertsOfABadFileOutlastsARestart`. `TestKnownNoAlertBeginsForWantOfABadFilesResults` is expected to fail.

The rest was fixed by [the record of rules](740-run-rules-from-one-record.md), and those tests now pass.
