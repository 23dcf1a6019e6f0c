# K8: A new standby that long shares nothing counts beside its twin (open)

- **Found by** the project, as a known limit.
- **Cause.** An unrelated sender sends the same bytes.
- **Failed attempt.** It mended this case and broke unrelated senders, which send the same. See [451](451-what-no-design-of-ha-pairs-avoids.md).
- **Test.** `TestKnownANewStandbyThatLongSharesNothingCountsOnce` in `internal/ingest`.

This went with the design that caused it. Cluster version 4 stores every sender's samples, and merges them when reading: see [700](700-the-rule-for-ha-groups.md) and [710](710-every-shard-gets-every-pulse.md).
