# NF1: A deletion crashed a query node that was saving its exemplars

**Found by:** a model that tested the fix of K24. No release had it.

**How it showed:** With 60,000 exemplars, the node died of a nil pointer at the fourth deletion.

**Cause:** The table is written from its list of arrivals without its lock, and a deletion changed that list in place.

**Fix:** A deletion copies the list, as an eviction does.

**Test:** `TestADeletionWhileATableIsWrittenLeavesTheOtherSeriesWhole` in `internal/ingest/exemplars`.
