# XG2: A half-written, rolled-back or misspelt file silently ends a retention

**Found by:** a model that tested settings, tenants and guards, on 8d057ec8.

**How it showed:** A writer failed between two tenants, and 300 days became 29. No log, status or alert said so.

**Cause:** All files lacking a key counted as agreeing on the cluster's retention.

**Fix:** A retention that leaves the files stays, and `fanout status` says so. A shorter value that all files state still holds, and is logged, shown and alerted on. See [1200](1200-only-a-stated-wish-shortens-a-retention.md).

**Cost:** Ending a retention takes `fanout settings --tenant NAME --retention default`.

**Test:** `TestNoOneNodesFileShortensARetention` in `internal/api/overrides`, and `TestOnlyAStatedWishShortensARetention` in `internal/store`.
