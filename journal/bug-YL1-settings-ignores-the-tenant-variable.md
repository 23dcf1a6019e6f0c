# YL1: `fanout settings` ignores `$FANOUT_TENANT`, and cuts every tenant's retention

**Found by:** a model that tested the leads of earlier reports, on 7e807655.

**How it showed:** With the variable set to one tenant, `fanout settings --retention 5d` left another with 5 of its 20 days.

**Cause:** The command has a `--tenant` of its own, without the variable.

**Fix:** While the variable is set, a change of the retention, a filter or `--max-series` needs `--tenant`. Taking the variable for the flag was rejected: a script that means the cluster's setting would silently change one tenant's.

**Cost:** Such a script must unset the variable.

**Test:** `TestATenantInTheEnvironmentChangesNoSettingOfAll` in `cmd/fanout`.
