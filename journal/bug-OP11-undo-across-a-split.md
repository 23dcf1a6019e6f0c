# OP11: A rollback past a split cannot be undone as the manual says (open)

**Found by:** a model that tested the operator's tools, on release 0.2.0.

**How it showed:** After all folders were put back, the query node refused the child shard, also after a restart.

**Cause:** The child's second birth does not descend from its first, so `objection` in `cluster/feed` finds the first abandoned.

**Fix:** None yet. An untried one is to take a child's earlier birth for an undo, if it came from the parent's history or an ancestor of that, and all three stores have it. Deleting `histories` on the query nodes ends the refusal, with nothing lost.

**Test:** `TestKnownARestoreFromBeforeSplitsCanBeUndone` in `internal/store`.
