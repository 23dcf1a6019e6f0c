# LF3: A group that was gone for seconds lost alerts that it would have kept

Found by a model that tested the fixes of rules that move and return, on `f8cfa09e`.

- **How it showed:** A group was removed and put back 3 s later. An alert that `keep_firing_for` held was resolved, and paged again. One whose rule then failed served its `for` again.
- **Cause:** Since the fixes of RQ3 and RQ8, a rule that returned kept only the alerts that its next result had. A failure counted as an empty result.
- **Fix:** If its next evaluation is at most 30 s later than it would have been, and no other group had the rule meanwhile, its alerts go on as if it had stayed. After a longer absence they stay dormant until an evaluation succeeds.
- **Missed at first:** An alert that had only just fired, and ended at the return, was sent as firing once more. `TestNoAlertIsSentLongAfterItsCauseWhereverItsRuleGoes` showed that in 5 of 80 stories.
- **Cost:** One more read for such a rule.
- **Test:** `TestAlertsOutlastAShortRemoval`.
