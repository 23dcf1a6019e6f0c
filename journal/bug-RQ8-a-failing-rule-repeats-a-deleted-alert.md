# RQ8: A deleted alert fired without end if its group returned with a rule that failed

Found by a model that tested the fixes of rules, on `bf167d7f`.

- **How it showed:** It was sent at every evaluation, from 46 s after its cause had ended.
- **Cause:** Each use of the old alerts had to check a flag, and a failure did not. Nor did a wait, or `keep_firing_for`.
- **Fix:** They are dormant, where only a result can reach them; see [480](480-store-that-a-rule-has-left.md).
- **Test:** `TestARuleThatReturnsAndFailsRepeatsNoOldAlert` and `TestAnAlertThatReturnsGoesOnOnlyIfItsCauseHasLasted`.
