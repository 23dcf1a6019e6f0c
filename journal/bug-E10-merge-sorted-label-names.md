# E10: sets of label names are merged in linear time

**Showed:** Decoding the fragment of a 25 KB query held a store's core for over 10 s.

**Cause:** `Grouping.and` was quadratic in names, and runs for each operator.

**Fix:** It merges sorted lists.

**Test:** `plan`: `TestPlanningAndDecodingAreQuick`.
