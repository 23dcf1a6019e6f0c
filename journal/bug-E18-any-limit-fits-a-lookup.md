# E18: any limit fits a look-up

**Showed:** `limit=2147483647` got 500 from `series`, `labels` and label values.

**Cause:** A store looks for one more than the limit, and that did not fit its reply's 31 bits.

**Fix:** The limit is capped one lower.

**Test:** `query/root`: `TestALookUpTakesAnyLimit`.
