# RU14: Shortening an interval evaluated the past

Found by a model that tested the fixes of rules, on `0eb8c8c2`.

- **How it showed:** An outage that had ended before the edit was paged.
- **Cause:** The next evaluation was counted from the last one at the old interval.
- **Fix:** It is no more than one new interval before the edit, or before the evaluation that was owed.
- **Missed at first:** After a restart the old interval was not known, so the gap looked like an outage. From cluster version 3 it is stored with the group's origin.
- **Test:** `TestAShorterIntervalDoesNotReachIntoThePast`.
