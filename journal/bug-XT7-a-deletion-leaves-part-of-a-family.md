# XT7, SE8: A deletion leaves a series' stand-ins and other spellings

**Found by:** models that tested HA pairs and that reviewed the code, on 8d057ec8.

**How it showed:** After a pair's alert was deleted by its listed labels and purged, a leaked label was still in three stores' files (XT7). After `le="1.0"` was deleted, the standby's `le="1"` appeared (SE8).

**Cause:** The deletion had its own idea of a family, which knew only the stand-ins of quantiles.

**Fix:** `View.SelectWithFamilies` goes by `pairs/family.go`. It takes the stand-ins for the selected series, those that hid their copies, and each rival or counterpart that shows nowhere. Each shard can tell that by itself.
Taking every other spelling would be simpler, but loses data: after a pair's upgrade both spellings are series that users see, and one may want to drop only the old one.

**Cost:** Where a selector names `le`, `quantile` or `alertstate` and a sender has another value, the deletion reads that series, perhaps from the bucket.

**Test:** `TestADeletionTakesWhatOnlyItsSeriesHid` in `internal/store`.
