# TN7: Switching `--tenants` on set firing alerts back to pending

Found by a model that tested tenants, on 0.2.0.

- **How it showed:** A group that was loaded by the API started over, and ran twice while the nodes' flags differed.
- **Cause:** The group's id, and its rules' keys and definitions, have the tenant's name.
- **Fix:** A group also reads the state under its former id and keys, and leaves the work to nodes without `--tenants` while there are any.
- **Not chosen:** Ids without the first tenant's name would have changed for every cluster that has tenants already, and so need the same takeover at the upgrade.
- **Cost:** The group's times shift once within its interval.
- **What is left:** Giving the first tenant another name, or switching `--tenants` off, still counts as renaming its groups.
- **Test:** `e2e.TestAlertsOutlastSwitchingTenantsOn`.
