# AL9: An edit just before a takeover counted series twice

Found by a model that tested rules, on 0.2.0.

- **How it showed:** An edit just before a takeover counted series twice.
- **Cause:** The new owner took each departed rule to have moved.
- **Fix:** Its series end with the next evaluation, unless it has moved.
- **Cost:** None known.
- **Test:** `TestAnEditedRuleIsNotCountedTwice`.
