# HR1: For 5 minutes after a stored label becomes a replica label, a sum that selects by it counts each series twice (open)

**Problem, and how we knew.** A cluster stores `x{cluster="c", replica="a"}` as it is, and the operator then sets `--ha-replica-label=replica`. The sender's later samples go into a copy, which is hashed without that label.
`x{replica="a"}` now finds both series, with equal labels, on two shards. The old one has no stale marker, so it shows for one lookback more. The script of OU2 showed it, once copies were stored.

| What was tried | Result |
| --- | --- |
| Join the two on the query node, wherever it has raw samples | Kept. A sender's remote read is right again |
| If rows collide, evaluate the query again over raw samples | Kept. Such a query failed with 422, and is now exact |
| Evaluate every selector that names a replica label over raw samples | Not built. It would be exact, but uncached and slow, and a week of one sender's fleet would be over the budgets |
| Let a store see the other series | It cannot: they are on different shards, and the hash of stored series can never change |

**What remains.** An aggregation that the shards compute meets no collision, so it counts both series in those 5 minutes. The same sum without the matcher has always done so, since the labels of the series change at that moment.
`TestKnownASendersSeriesCountsOnceAcrossAChangeOfTheReplicaLabel` shows it.

## Sums count a series twice for 5 minutes after its label becomes a replica label (open)

**Found by:** an earlier round's model.

**How it showed:** `count(x{replica="a"})` gives 2 for one series.

**Cause:** The series that was stored with the label gets no stale marker, and its copy hashes to another shard.

**Fix:** None, and none was built. Reading raw samples for a lookback after the change would join the two for a selector that names the sender. It needs the time of the change in the feed, which no shard keeps, and it leaves `count(x)` doubled, since there the two have different labels. That needs markers for the old series, which no shard can know to have ended: a series without the group's label goes on as it is.

**Cost:** None.

**Test:** `TestKnownASendersSeriesCountsOnceAcrossAChangeOfTheReplicaLabel` in `internal/query/root`, which is expected to fail.
