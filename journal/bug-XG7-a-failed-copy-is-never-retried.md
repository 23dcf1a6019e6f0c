# XG7: A failed copy of the overrides is never retried

**Found by:** a model that tested settings, tenants and guards, on 8d057ec8.

**How it showed:** The disk was full during a raise to 400 days. The node later restarted without its file, and handed over the old 45 days.

**Cause:** The copy was written once, and counted as the node's word.

**Fix:** Every reading tries the copy again. Only a file that is good now can agree to a shortening. See [1200](1200-only-a-stated-wish-shortens-a-retention.md).

**Cost:** None.

**Test:** `TestACopyThatFailsIsWrittenLater` and `TestNoOneNodesFileShortensARetention` in `internal/api/overrides`.
