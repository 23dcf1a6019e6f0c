# RW4: filling a hole raised an alert for what was over

**Showed.** A series came and went within a hole. While the hole's last minutes were filled, another group saw it as current, and fired.

**Cause.** The present looks back into the hole, and the stale marker was written after the samples.

**Fix.** Within 5 minutes of the hole's end, a series that is gone by then gets its stale marker there first.

**Test.** `rules.TestFillingAHoleRaisesNoAlertForWhatIsOver`.

**Cost.** A third query for those results. Like the rest of R19, it goes by the default lookback.
