# HY5: After a restore of over six stores, children of later splits never began

**Found by:** a model that tested restores.

**How it showed:** A cluster grew from 9 stores to 12, and all were restored from a backup from before that. The parents served, but three children waited to hear of their splits, so every query failed. Restarts did not help. Release 0.2.0 passed.

**Cause:** Since [UP5](bug-UP5-restored-child-before-its-birth.md), such a child waits for a report of its parent, but it asked only the stores that its own had met. With up to six stores those are all. With more, a roll call speaks for the witnesses, so nothing linked the child's stores to the parent's unless they shared a shard. UP5's test had six stores.

**Fix:** While it waits, the child meets the stores that the topology names for its parent. If the parent is anywhere else, no roll call counts, and all stores are asked as before.

**What failed, or was rejected:** Nothing else was tried.

**Cost:** Links to up to three more stores for each child that waits. Nothing on the write or read path.

**Test:** `TestARestoredChildFindsItsParentAmongManyStores` in `internal/store`.
