# OP10: Restoring shard 0 shortens the other shards' retention

**Found by:** a model that tested the operator's tools, on release 0.2.0.

**How it showed:** Retention was raised from 30 days to 90 after the last backup. Once shard 0's stores were restored, the healthy shards hid all their older series.

**Cause:** `decidedFor` committed the restored settings over the later ones that another shard had.

**Fix:** `Settings.Succeeding` keeps the longer retention and late window, and the tenant that owns the unnamed series. Only the leader of a running shard can bring those, so an old disk or a query node still cannot. Shard 0's leader logs both sets of values.

**What failed, or was rejected:** Taking the later settings whole was rejected: a restore could then not take back a retention that was shortened by mistake.

**Cost:** Limits still go back to those of the backup. An operator who wants the shorter retention sets it again.

**Test:** `TestRestoringTheDecidingShardShortensNoRetention` in `internal/store`.
