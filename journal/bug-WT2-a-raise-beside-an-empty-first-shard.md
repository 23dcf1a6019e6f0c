# WT2: a raise showed shards that were restored with an empty shard 0

- **Found by** a model that tested the fix of [UW4](bug-UW4-a-restored-first-shard-shows-deleted-hours.md). 0.2.0 does not have it.
- **Showed.** Shards 0 to 2 were restored, and shard 0 had no series of the deleted hours. After a raise, a query got 3 of 8.
- **Cause.** Only shard 0 said how old its samples are.
- **Fix.** Every restored shard does.
- **Test.** `store.TestARaiseShowsNoHoursThatOnlyAShardRestoredWithTheDecidingOneHas`.
