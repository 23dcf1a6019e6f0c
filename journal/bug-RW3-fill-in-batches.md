# RW3: filling a hole ended a true alert

**Showed.** A group of 40 rules took 10 s. One evaluation in its hole took over 6 minutes, so Alertmanager resolved its alert.

**Cause.** The rules ran one after another, and the group's next evaluation waited.

**Fix.** They run in the group's batches, as at any other time.

**Test.** `rules.TestFillingAHoleDoesNotHoldAlertsUp`.
