# XG4: A restart puts a refused file in force

**Found by:** a model that tested settings, tenants and guards, on 8d057ec8.

**How it showed:** Running nodes refused a file with `13m`. Restarted, they took it, overwrote their good copy and ended the alert.

**Cause:** A starting node checked the file against a late window of 0, and never checked equal text again.

**Fix:** Every reading checks the file. Until it has heard the settings, a node whose file has retentions keeps to its copy, saves none, and is not ready. A node without a copy has started by the time it can tell. It goes by the file, reports it as refused, and agrees to no shortening. See [1200](1200-only-a-stated-wish-shortens-a-retention.md).

**Cost:** Such a node is ready up to 0.3 s later.

**Test:** `TestARestartedNodeTakesItsFileOnlyOnceItKnowsTheLateWindow` in `internal/api/overrides`.
