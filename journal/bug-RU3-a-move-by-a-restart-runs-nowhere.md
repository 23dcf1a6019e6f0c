# RU3: A moved rule ran nowhere if its file came by a restart

Found by a model that tested the fixes of rules, on `0eb8c8c2`.

- **How it showed:** Its series had a gap of 72 s, and an outage was never sent.
- **Cause:** Only a node that remembered the old group kept the rule.
- **Fix:** A node that is given a group learns of the rule from its mark, and borrows its text from the new group until that one's node has it.
- **Cost:** The rule runs last in its old group meanwhile.
- **Test:** `TestAMovedRuleRunsThroughoutARollingRestart`.
