# K31: A new pair with a long interval reads as both senders at first (open)

- **Found by** the project, as a known limit.
- **Showed.** Each sender keeps the targets that it reached first, for about six scrapes. Nothing is lost or doubled.
- **Cause.** A new sender is held for another only while that has written in the last 25 s.
- **Attempt.** See [451](451-what-no-design-of-ha-pairs-avoids.md). The other cases under this id, a raised interval and a conflict that passes for a duplicate, were not tried.
- **Test.** `TestKnownANewPairWithALongIntervalReadsAsOneSender` in `internal/ingest`.

This went with the design that caused it. Cluster version 4 stores every sender's samples, and merges them when reading: see [700](700-the-rule-for-ha-groups.md) and [710](710-every-shard-gets-every-pulse.md).
