# EX3: a quantile's window is sorted anew once it has moved far

**Showed:** Two steps of `quantile_over_time` over a subquery of 864,000 samples took over a minute, and could not be stopped.

**Cause:** Each sample that entered the sorted window moved a third of the others.

**Fix:** After more than 1,024 such moves for one step, the window is sorted anew.

**Test:** `query/root`: `TestAQuantileSortsAWindowThatHasMovedFar`.
