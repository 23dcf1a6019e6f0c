# RU12: An alert that lost a label by a restart adopted its old self

Found by a model that tested the fixes of rules, on `0eb8c8c2`.

- **How it showed:** With `keep_firing_for: 1h`, the alert with the old label went on firing beside the new one.
- **Cause:** A rule without state goes by the `ALERTS` that fit no other rule, and rules that had just left did not count.
- **Fix:** Their series are read first, and left out.
- **Cost:** None known.
- **Test:** `TestAnAlertThatLosesALabelByARestartDoesNotAdoptItsOldSelf`.
