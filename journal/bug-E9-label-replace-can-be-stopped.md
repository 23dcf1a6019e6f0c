# E9: `label_replace` can be stopped

**Showed:** One of 41 KB held a core of a query node or a store past its timeout.

**Cause:** One match takes the text's length times the expression's, and Go cannot interrupt it.

**Fix:** Where that product is large, package `pattern` matches through a reader that ends with the context.

**Test:** `query/root`: `TestWorkStopsWithItsContext`. `TestAMatchThatCanBeStoppedHasTheSameResult`.
