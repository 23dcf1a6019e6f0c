# TN9: The purge left the labels of any alert that was ever pending

Found by a model that tested tenants, on 0.2.0.

- **How it showed:** After both 204s, three index files had the label.
- **Cause:** A member of the rules' state has its alert's labels as JSON within one label, and deletions passed over hidden series. A resolved alert was also stored again for 15 minutes.
- **Fix:** The leader matches a deletion's selectors against the labels within members too. The entry lists ids as before, so no format changes. After a deletion, a rule no longer stores resolved alerts whose members are gone.
- **Cost:** Each round of a deletion decodes the tenant's members. A rule that has resolved alerts from before a deletion makes one more read in each evaluation.
- **Test:** `e2e.TestADeletionReachesTheStateOfRules`, `TestRulesBringNoDeletedLabelBack`.
