# TN5: A rule's stale marker brought a deleted series back

Found by a model that tested tenants, on 0.2.0.

- **How it showed:** A leaked label was in `/series` and on disk again, 23 s after its purge.
- **Cause:** A stale marker creates its series.
- **Fix:** A retirement marks only series that it has just read. A running group does the same if any shard has deleted series since it wrote them.
- **Not chosen:** Stores could refuse to begin a series with a marker. But a marker may arrive before its samples, and imports record their tenants by markers.
- **Cost:** One read in an evaluation that ends series just after a deletion.
- **What is left:** An evaluation that is under way during the deletion may still write, as any sender may.
- **Test:** `TestARemovedGroupBringsNoDeletedSeriesBack`, `TestRulesBringNoDeletedLabelBack`.
