# OU1: Deleting the group `/` deleted its whole namespace

Found by a model that tested clients, on 0.2.0.

- **How it showed:** Deleting the group `/` deleted its whole namespace.
- **Cause:** Go's mux takes `%2F` for a last slash, so the namespace's handler ran.
- **Fix:** `namesOf` reads that name from the escaped path.
- **Cost:** A namespace's DELETE with a last slash gets 400.
- **Test:** `TestAnEditOfRuleGroupsReachesOnlyWhatItNames`.
