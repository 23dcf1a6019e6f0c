# XG8: Cutting the cluster's retention briefly hides a tenant's history

**Found by:** a model that tested settings, tenants and guards, on 8d057ec8.

**How it showed:** The files gave a tenant 400 days, as the cluster had, and one query node was frozen. After `--retention 30d`, queries showed 29 of 300 days for some seconds.

**Cause:** A file's value that was not longer than the cluster's waited for all nodes, and was recorded only after the cut.

**Fix:** An equal value is recorded on one node's word. A command that concerns retention asks all nodes' files first, and commits their values with its own. See [1200](1200-only-a-stated-wish-shortens-a-retention.md).

**Cost:** It waits up to 3 s for a frozen node.

**Test:** `TestACutOfTheClustersRetentionSparesWhatAFileKeeps` in `internal/base/settings`.
