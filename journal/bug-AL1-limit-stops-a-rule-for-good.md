# AL1: `limit` with `keep_firing_for` stopped a rule for good

Found by a model that tested rules, on 0.2.0.

- **How it showed:** `limit` with `keep_firing_for` stopped a rule for good.
- **Cause:** The error discarded the start of the held alerts' time.
- **Fix:** Held alerts give way to those of the result, the oldest first.
- **Cost:** Such an alert may end early.
- **Test:** `TestAlertsThatAreKeptFiringGiveWayAtTheLimit`.
