# RP1: an empty store was ready without the shards that had split off

**Found** by a model that ran `TestArgvStartsANodeOnAnEmptyDisk` after a split.

**Showed.** A store on an empty folder answered `/-/ready` with 200, and had three of its four shards. Its peers were then killed, and the fourth shard had no replica in reach. That breaks P59.

**Cause.** Readiness went by the replicas that were open. An empty store opens a child only at a tick after it has learnt that the parent has split, and a small parent has caught up by then.

**Fix.** A store is not ready while the topology gives it a child that it has not opened, and none of its replicas has that child's hashes.

**Cost.** None. A split that waits leaves the store ready (`TestAStoreIsReadyWhileItsSplitsWait`).

**Test.** `store.TestAnEmptyStoreIsReadyOnlyWithTheShardsThatHaveSplitOff`. Without the fix, a store was ready with 3 of 12 shards.
