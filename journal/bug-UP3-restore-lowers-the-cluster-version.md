# UP3: A restore left part of a cluster at an earlier cluster version

**Found by:** a model that tested upgrades and restores.

**How it showed:** After `upgrade --finish`, shard 0 was restored from before the upgrade. It deleted expired samples without a floor, the others deleted none, and a raise of retention showed 308 of 600 series. After a restore of all stores, query nodes ran two versions.

**Cause:** `Settings.Succeeding` did not keep the higher cluster version, and nothing told restored stores of a query node's.

**Fix:** Shard 0 commits the higher version that another shard has. A query node that is ahead of the settings finishes the upgrade again, once every node answers and can run its version.

**What failed, or was rejected:** Lowering the other nodes' version was rejected, since their folders are already in the later format.

**Cost:** To go back to an earlier release with a backup, the query nodes must be stopped too, and given empty folders.

**Test:** `TestARestoredDecidingShardReturnsToTheOthersClusterVersion` in `internal/store/shard`, and `TestAQueryNodeBringsRestoredStoresBackToItsVersion` in `test/upgrade`.
