# AL2: A storm of alerts stopped every rule of its group for good

Found by a model that tested rules, on 0.2.0.

- **How it showed:** A storm of alerts stopped every rule of its group for good.
- **Cause:** Resolved alerts put the group in debt, and expired only in an evaluation that succeeded.
- **Fix:** Each rule has its own reservation, and what has ended is forgotten when room is short.
- **Cost:** An end may then be sent only once.
- **Test:** `TestStormsCostNoOtherRuleItsResults`.
