# E12: `step()` and `range()` see nanoseconds

**Showed:** With `step=8.2`, `step()` was 8.199, and not Prometheus's 8.199999999.

**Cause:** The API cut times to milliseconds before the query was prepared.

**Fix:** A request carries what was cut (`plan.Finer`), to peers too. The grid is as before.

**Test:** `api`: `TestStepAndRangeSeeFractionsOfAMillisecond`.

**Cost:** The request between query nodes has three more numbers.
