# E6: a join's evidence is keyed by hashed labels

**Showed:** A `group_left` that matched on `le` and overwrote a label gave 8 groups for 1.

**Cause:** The key was the whole signature, so series that differed in `le` or their name were never compared, though they ended in one unit.

**Fix:** The key is the hash of the signature's hashed labels.

**Test:** `query/root`: `testdata/odd`.
