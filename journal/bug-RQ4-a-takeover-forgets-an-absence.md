# RQ4: A takeover forgot that a group had been gone

Found by a model that tested the fixes of rules, on `bf167d7f`.

- **How it showed:** An alert with `for: 50s` paged 12 s into an incident of 20 s.
- **Cause:** Only a node that owed evaluations looked for an absence, and it kept that in memory.
- **Fix:** Every node reads the farewell with the mark; see [480](480-store-that-a-rule-has-left.md).
- **Test:** `TestATakeoverRemembersThatARuleWasGone`.
