# OU6: With `--tenants`, the chart's rule files run for a tenant named `rules`

**Found by:** a model that tested what Fanout assumes of other programs, on release 0.2.0.

**How it showed:** An alert had not fired after 60 s.

**Cause:** The chart mounted every file in `/rules`, and a file's folder names its tenant.

**Fix:** `rules.tenants` gives each tenant a folder. The chart refuses `--tenants` beside files that have no tenant, and tenants without that flag.

**Cost:** Such values must be changed before the next `helm upgrade`.

**Test:** `TestTheChartPutsRuleFilesIntoTheirTenantsFolders` in `test/release`.
