# OP9: A retention that is raised as the day of grace ends shows some shards

**Found by:** a model that tested the operator's tools, on release 0.2.0.

**How it showed:** Queries got 200 with 537 of 600 series, for good.

**Cause:** Each shard deleted by its own uptime, and nothing put that in order with the raise.

**Fix:** All shards delete behind a floor that shard 0 has committed, from cluster version 3 on: see [416](416-one-floor-for-expiry.md).

**Cost:** Shards delete a poll or two after shard 0, and not while it is down. Each leader asks shard 0 about once an hour. A cluster at version 2 still has the bug.

**Test:** `TestARaisedRetentionBringsSamplesBackOnAllShardsOrNone` in `internal/store/shard`.
