# XQ1, XQ2: The planner takes a matcher of a replica label for a filter

**Found by:** a model that tested reads and caches, on 8d057ec8.

**How it showed:** Beside a late sender that stored `__replica__="a"`, cached sums counted a pair twice (XQ1). After `--ha-replica-label` changed, panels that named the former label were empty (XQ2).

**Cause:** The cache read late series apart by any label that they shared. And the planner knew only its own flag, while stores remember every label that has named a sender.

**Fix:** Stores report their replica labels in the feed, and each plan has those and the flag's. Late series are never read apart by one.

**Cost:** A few bytes in each report. While a sender is late whose series share only such a label, its aggregations are read whole.

**Test:** `TestLateSeriesAreNotReadApartByAReplicaLabel` in `internal/query/root`, and `TestAQueryNodePlansWithTheReplicaLabelsThatTheStoresRemember` in `internal/store`.
