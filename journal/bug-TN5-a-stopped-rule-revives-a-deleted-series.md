# TN5: A removed rule group brought a deleted series back

Found by a model that tested tenants, on 0.2.0.

- **How it showed:** A removed rule group brought a deleted series back.
- **Cause:** A stale marker creates its series.
- **Fix:** A retirement marks only series that it has just read. The markers of a group that still runs are not yet checked.
- **Cost:** None known.
- **Test:** `TestARemovedGroupBringsNoDeletedSeriesBack`.
