# B14: one match can be stopped

**Showed:** One match of one value of 30 KB held a core long after its timeout.

**Cause:** Go cannot interrupt a match of a string.

**Fix:** Where the expression's size times the value's length passes 2^23, `pattern.Matcher` matches through a reader that ends with the context. Nothing is refused, and plain lists of values keep Prometheus's quick path. The cache takes such a match as one that may select a late series.

**Test:** `query/root`: `TestWorkStopsWithItsContext`. `TestAMatchThatCanBeStoppedHasTheSameResult`.
