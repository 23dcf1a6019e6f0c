# GX4: A retried end resolved an alert that fired again in another group

Found by a model that tested the fixes, on `95bf64fd`. No release has it.

- **How it showed:** Alertmanager came back after a rule had moved, and got the old end after the new firing.
- **Cause:** News was withdrawn only if the whole group had been handed over.
- **Fix:** It is withdrawn rule by rule, also when a rule leaves its group or the group is removed.
- **Cost:** An end that is withdrawn leaves the alert to expire.
- **Test:** `TestQueuedNewsIsWithdrawnOnceAnotherNodeMayKnowBetter`.
