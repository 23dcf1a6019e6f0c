# RU13: A deleted alert was sent as firing if its group returned within the retirement

Found by a model that tested the fixes of rules, on `0eb8c8c2`.

- **How it showed:** After 65 s of health it was sent as firing, and `ALERTS` got samples for the time without a rule.
- **Cause:** The group found its state, and carried the alerts through its absence.
- **Fix:** A definition that has ended after the state shows the absence. The alerts then wait for a real evaluation.
- **Missed at first:** The script still failed. An alert that had fired for one evaluation only was sent once more, in case its last owner had died before sending it.
- **Not chosen:** Dropping the state would restart `for` whenever a file is missing for some seconds.
- **Cost:** Pending alerts start over.
- **Test:** `TestAnAlertDoesNotFireWhileItsGroupIsBrieflyGone` and `TestAnAlertThatFiredOnceIsNotSentAgainWhenItsGroupReturns`.
