# TN12: Under a bare `--single-tenant`, one tenant could read and replace another's rule groups

Found by a model that tested tenants, on 0.2.0.

- **How it showed:** Under a bare `--single-tenant`, one tenant could read and replace another's rule groups.
- **Cause:** Only samples claimed the cluster.
- **Fix:** Loading a group claims it too.
- **Cost:** None known.
- **Test:** `TestAnEditOfRuleGroupsReachesOnlyWhatItNames`.
