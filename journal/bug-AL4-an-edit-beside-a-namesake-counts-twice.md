# AL4: Editing a rule that had a namesake in another group counted its series twice

Found by a model that tested rules, on 0.2.0.

- **How it showed:** Editing a rule that had a namesake in another group counted its series twice.
- **Cause:** Any namesake was taken for a move.
- **Fix:** A rule has moved only if another group has lately gained its identity, or has the same rule.
- **Cost:** None known.
- **Test:** `TestAnEditedRuleIsNotCountedTwice`.
