# E13: fills travel as bits

**Showed:** `fill_left (0) fill_right (-0)` gave +Inf for -Inf.

**Cause:** Prometheus's printer writes equal fills as one, and both fragments and cache keys were its text.

**Fix:** A fragment has the fills apart from the text, and a key says which fill is negative.

**Test:** `query/root`: `testdata/odd`; `plan`: `FuzzNamesAndFillsReachAStore`.

**Cost:** The format of a fragment changes.
