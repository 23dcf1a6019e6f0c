# E14: a selector without matchers selects nothing

**Showed:** `/federate?match[]={}` and a remote read without matchers gave every series.

**Cause:** The index takes an empty list of matchers for all series.

**Fix:** `plan.NewLookup`, which makes every look-up, replaces such a selector by one that matches nothing. No selectors at all still means every series.

**Test:** `query/root`: `TestASelectorWithoutMatchersSelectsNothing`.
