# UP2: Backfills failed after a parent was restored beside its child

**Found by:** a model that tested upgrades and restores.

**How it showed:** Each backfill got 503 after 12 s, although its samples were stored.

**Cause:** A backfill waits for the parent's replicas to pass the split. The query node took that index from the child, and the restored parent had made the split at an earlier one.

**Fix:** The index is now one that a replica of the parent's present history has reported, with the split made.

**Cost:** A backfill to a child takes the feed's lock once for each ancestor of each part.

**Test:** `TestABackfillAwaitsNoIndexThatARestoredParentHasLost` in `internal/store`.
