# RU9: A rule with `info()` ran ahead of the rule that records `target_info`

Found by a model that tested the fixes of rules, on `0eb8c8c2`.

- **How it showed:** 12 of 34 results had the labels of the evaluation before.
- **Cause:** A rule's selectors lacked the one that `info()` implies.
- **Fix:** They have it.
- **Cost:** None known.
- **Test:** `TestInfoReadsWhatTheRuleBeforeItHasRecorded`.
