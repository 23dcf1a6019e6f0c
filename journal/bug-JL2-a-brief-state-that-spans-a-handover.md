# JL2: a brief state that one sender sees on both sides of a handover counts twice (open)

- **Found by** a model that traced the judge's failures ([650](650-the-ha-judges-failures-sorted.md)). It was shown only in the simulator.
- **Shows.** A state flaps. The old holder sees it in its last scrape in turn, and in its next, which may follow a restart. The new holder never sees it. It then counts beside the new holder's version for a scrape.
- **Cause.** `goesOn` in `ha/tails.go` stores the rest of a series that its sender has had since a stored sample. Only the twin's stale marker forbids that, and a twin that never saw the state sends none.
- **Attempt.** To store such a tail only from two samples on. That mends the story, but drops the last sample of a series that only the old holder had for 11 scrapes.
- **Open.** A loss is worse than a double count, so the tail stays.
- **Test.** `TestKnownABriefStateThatSpansAHandoverCountsOnce` in `internal/ingest`.

This went with the design that caused it. Cluster version 4 stores every sender's samples, and merges them when reading: see [700](700-the-rule-for-ha-groups.md) and [710](710-every-shard-gets-every-pulse.md).
