# DL1: a broad query of exemplars got 422 after any deletion

**Found by** a model that read the code of deletions.

**How it showed.** `query_exemplars` for a metric of many series was answered before a deletion, and was over the budget of transfer after it.

**Cause.** To hide the exemplars of deleted series, the node looked up all series that the selectors match.

**Fix.** If that is over a budget, it looks up only the series that have exemplars, 256 at a time.

**Cost.** Such a query pays for the failed look-up too.

**Test.** `e2e.TestExemplarsOfABroadQueryOutlastADeletion`.
