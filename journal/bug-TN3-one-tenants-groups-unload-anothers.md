# TN3: One tenant's rule groups unloaded another's at a restart

Found by a model that tested tenants, on 0.2.0.

- **How it showed:** One tenant's rule groups unloaded another's at a restart.
- **Cause:** More were accepted than had room, and tenants had no shares.
- **Fix:** Room is checked against all stored groups, and a tenant may take seven eighths of what the others leave.
- **Cost:** A lone tenant has an eighth less room for parsed groups. At first it also had only 21 MiB of text, where 0.2.0 took 24, which broke the script of TN11. So tenants now share 28 MiB (`TestALoneTenantMayStore24MiBOfGroupsAndLeavesOthersRoom`).
- **Test:** `TestEveryAcceptedGroupRunsAndLeavesOtherTenantsRoom`.
