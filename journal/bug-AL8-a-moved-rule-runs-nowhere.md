# AL8: A moved rule ran nowhere while its file was rolled out

Found by a model that tested rules, on 0.2.0.

- **How it showed:** A moved rule ran nowhere while its file was rolled out.
- **Cause:** Nodes knew only each other's ids of groups.
- **Fix:** The hello has a hash of each group's rules, and the old group keeps the rule until the new one's owner has it. Nothing is kept for an owner that runs 0.2.0, which sends no hash.
- **Cost:** The rule may run in both groups for a moment.
- **Test:** `TestAMovedRuleRunsThroughoutARollout`.
