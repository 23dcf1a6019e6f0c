# RQ3: Undoing a move by a restart paged for an alert that had been resolved

Found by a model that tested the fixes of rules, on `bf167d7f`.

- **How it showed:** It fired at 25 s, ended at 41 in its new group, and fired again from 85 to 145.
- **Cause:** Nothing stored said that a moved rule had left, so its old group announced the state from before the move.
- **Fix:** A farewell; see [480](480-store-that-a-rule-has-left.md).
- **Test:** `TestAMoveThatARestartUndoesPagesForNoResolvedAlert` and `TestAMoveThatIsUndoneWithinAnIntervalPagesForNoResolvedAlert`.
