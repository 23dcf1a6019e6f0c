# B5: a selection stops with its context

**Showed:** Slow matchers kept the stores' cores after their timeout, until no other query was answered.

**Cause:** The index's loops never looked at the context.

**Fix:** A scan's account carries its context, and the index asks it before each value that it matches. A selection that has failed is not kept.

**Test:** `query/root`: `TestManySlowMatchesStopInEachPartOfTheIndex`.
