# YL9: A tenant is shown the duration of another tenant's filter

**Found by:** a model that tested the leads of earlier reports, on 7e807655.

**How it showed:** After a filter of 7 years for one tenant, another's settings had `"longestRetention":"7y"`.

**Cause:** `retentionsFor` took the longest of all filters.

**Fix:** It takes only those that can match the asker's series.

**Cost:** None.

**Test:** `TestATenantLearnsNothingOfAnothersFilter` in `internal/api`.
