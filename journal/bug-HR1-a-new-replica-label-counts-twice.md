# HR1: Sums count a series twice for 5 minutes after its label becomes a replica label (open)

**Found by:** an earlier round's model.

**How it showed:** `count(x{replica="a"})` gives 2 for one series.

**Cause:** The series that was stored with the label gets no stale marker, and its copy hashes to another shard.

**Fix:** None, and none was built. Reading raw samples for a lookback after the change would join the two for a selector that names the sender. It needs the time of the change in the feed, which no shard keeps, and it leaves `count(x)` doubled, since there the two have different labels. That needs markers for the old series, which no shard can know to have ended: a series without the group's label goes on as it is.

**Cost:** None.

**Test:** `TestKnownASendersSeriesCountsOnceAcrossAChangeOfTheReplicaLabel` in `internal/query/root`, which is expected to fail.
