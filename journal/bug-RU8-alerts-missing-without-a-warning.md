# RU8: `/api/v1/alerts` left out firing alerts without a warning

Found by a model that tested the fixes of rules, on `0eb8c8c2`.

- **How it showed:** During a takeover, and on a node that was cut off, the answer was 200 with no alerts.
- **Cause:** Only a live node that failed to answer gave a warning.
- **Fix:** Any group with alerting rules that no node in reach has resumed gives one.
- **Cost:** A new group does so too, until it has started.
- **Test:** `TestAlertsAreNeverMissingWithoutAWarning`.
