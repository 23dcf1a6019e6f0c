# AL13: A label that was cut inside a character resolved its alert on a takeover

Found by a model that tested rules, on 0.2.0.

- **How it showed:** A label that was cut inside a character resolved its alert on a takeover.
- **Cause:** The stored alert had other bytes.
- **Fix:** Labels are made valid UTF-8 when they are expanded.
- **Cost:** None known.
- **Test:** `TestAlertsOutlastATakeoverThoughTheirStateIsOdd`.
