# OP11: A rollback past a split could not be undone as the manual says

**Found by:** a model that tested the operator's tools, on release 0.2.0, and again as UP7 by a model that tested upgrades and restores.

**How it showed:** After all folders were put back, the query node refused the child shard, also after a restart. A restore of only the child's stores did the same (UP7).

**Cause:** The child that a restore makes does not descend from the one that its parent bore, so `objection` in `cluster/feed` found the latter abandoned.

**Fix:** A query node treats the history that the parent bore as an ancestor of the restored one, so it takes it back from all three stores. A restored replica no longer gives way to two stores with that history, or two old disks would become three.

**What failed, or was rejected:** Adding the real child to the restored one's ancestors was rejected: after a restore of all stores, none knows its identity.

**Cost:** None on the write or read path.

**Test:** `TestARestoreFromBeforeSplitsCanBeUndone` and `TestTwoFoldersDoNotUndoTheRestoreOfAChild` in `internal/store`.
