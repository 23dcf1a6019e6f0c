# OP13: `restore --dir` refuses a backup of under three shards

**Found by:** a model that tested the operator's tools, on release 0.2.0.

**How it showed:** It said that a cluster needs at least 3 stores.

**Cause:** It made one store for each shard.

**Fix:** It makes at least three.

**Cost:** None.

**Test:** `TestABackupOfOneShardRestores` in `test/e2e`.
