# TN14: Pages of `/api/v1/rules` for several tenants never ended

Found by a model that tested tenants, on 0.2.0.

- **How it showed:** Pages of `/api/v1/rules` for several tenants never ended.
- **Cause:** The token lacked the tenant.
- **Fix:** It has the tenant when a request names several.
- **Cost:** None known.
- **Test:** `TestPagesOfRulesReachEachTenantsNamesake`.
