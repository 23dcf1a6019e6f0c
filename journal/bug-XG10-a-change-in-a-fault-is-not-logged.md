# XG10: A change of the settings during a fault is not logged

**Found by:** a model that tested settings, tenants and guards, on 8d057ec8.

**How it showed:** With one shard leaderless, a tenant's retention was cut to 2 h. The reply was 503, the change held, and no log named the user.

**Cause:** The log line came only after all shards had adopted the change. Rule groups and the finish of an upgrade had the same gap.

**Fix:** A shortening is logged before it is proposed. Any of those changes that fails, other than by a refusal, is logged with its user and the error. See [1200](1200-only-a-stated-wish-shortens-a-retention.md).

**Cost:** The log has some changes that did not hold.

**Test:** `TestAChangeThatMayHoldIsLoggedWithItsUser` in `internal/api`, and `TestAShorteningIsLoggedAndShownThoughItsCallerLeaves` in `internal/store`.
