# FB1: a deletion that is cut short leaves metadata

**Found by** a model that tested the fix of GY4.

**How it showed.** A deletion by `job` lost its client, or its node, after the series had gone. The resend and the purge got 204, and the metric's name and help stayed in the API and on disk.

**Cause.** The names that a deletion has matched were only in memory. A resend matches no series, so it knows none, unless its selector names the metric.

**Fix.** Before any series goes, the deletion *doubts* the families that it has matched, and the query nodes in reach save that. Any later deletion or purge of the tenant erases a doubted family that has no series. A deletion that ends settles its own doubts. A doubt is one more of the marks that the tables already pass on, so no format changes.
The look-up of those names also failed silently. It now fails the deletion before anything goes, unless it is over a budget.

**Not chosen.** A purge could erase all of the tenant's metadata without series. That takes what no deletion has selected: Prometheus sends metadata apart from samples, and under the name from before any relabelling. Erasing before the series go would take metadata in a deletion that then fails.

**Limits.** A table that is three quarters full takes no doubts, since they would crowd out entries. A selector of the metric's name still works then. Two deletions of one family that overlap on a node leave its doubt for 30 days, so its metadata may go early if its other series expire.

**Cost.** One more sync of the tables for each deletion, which waits about 4 s for a silent query node. 64 bytes for each family and node, for 30 days.

**Tests.** `e2e.TestADeletionThatIsCutShortLeavesNoMetadata` and `metadata.TestADoubtLastsUntilItsOnlyDeletionEnds`.

Since [772](772-erase-all-metadata-without-series.md), each deletion and purge erases all metadata without series, which ends what was left.
