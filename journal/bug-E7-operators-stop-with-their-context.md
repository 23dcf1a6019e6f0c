# E7: operators stop with their context

**Showed:** A query of 56 bytes held a query node's core long after its timeout, with no reply.

**Cause:** Only windows looked at the context.

**Fix:** The account carries the context (`Account.Until`), so every reservation, every new row and every row added to a partial fails once it has ended. Long rows are evaluated 4,096 steps at a time. `sort_by_label`, `info` and the last step of an aggregation look too. A computation for the cache has a context of its own, so it still outlives its client (P36).

**Test:** `query/root`: `TestWorkStopsWithItsContext`. `budget`: `TestAnAccountEndsWithItsContext`.

**Cost:** An atomic load for each row and operator.
