# DX1: deleted exemplars stayed if their series started again during the deletion

**Found by** a model that tested the fixes of deletions. It came with the fix of [TN15](bug-TN15-exemplars-of-a-kept-series.md).

**How it showed.** After the 204, 2 to 4 of 100 series that were still being scraped had their old exemplar.

**Cause.** A series that was stored counted as not deleted.

**Fix.** Only a sample outside `start` and `end` shows that. A deletion without them needs no look-up.

**What stays.** A series that starts again beyond `end` in that moment keeps its exemplars, as in [K39](bug-K39-exemplars-from-a-node-that-was-away.md).

**Test.** `e2e.TestExemplarsGoThoughTheirSeriesStartAgainDuringTheDeletion`.
