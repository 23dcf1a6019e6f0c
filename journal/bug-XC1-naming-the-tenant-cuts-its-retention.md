# XC1: Naming the cluster's tenant cuts its retention

**Found by:** four models, each by itself (also as XO1, UX4 and SE3), on 8d057ec8.

**How it showed:** The overrides kept `anonymous` for 400 days. After `fanout settings --single-tenant team-a`, or one sender's header, 30 days were left and relabelling had ended.

**Cause:** Retentions and overrides are found by the heir's present name, and the name changed alone.

**Fix:** Any edit that renames the heir takes its retentions along. It is refused if a node's file has a key for the old name that it lacks for the new one, or a shorter retention for the new one, or if a filter that names a tenant would then keep some series less long. See [1200](1200-only-a-stated-wish-shortens-a-retention.md).

**Cost:** The operator copies the entry first. Until then a sender with the new name gets 503.

**Test:** `TestTheHeirKeepsItsRetentionsUnderANewName` in `internal/base/settings`, and `TestNamingTheTenantKeepsItsOverridesAndAShorteningIsShown` in `test/e2e`.
