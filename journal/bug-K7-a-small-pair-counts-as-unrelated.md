# K7: A small pair with targets of its own can count a result twice (open)

- **Found by** the project, as a known limit.
- **Cause.** It passes for two unrelated senders.
- **Mended in part.** A stuck queue no longer parts a pair: a sender that straggles in any watched target proves no difference in another (`TestASmallPairCountsNothingTwiceInRareStories`).
- **Failed attempt.** It mended this case and broke unrelated senders, which send the same. See [451](451-what-no-design-of-ha-pairs-avoids.md).
- **Test.** `TestKnownASmallPairThatDiffersInACommonTargetCountsNothingTwice` in `internal/ingest`.

This went with the design that caused it. Cluster version 4 stores every sender's samples, and merges them when reading: see [700](700-the-rule-for-ha-groups.md) and [710](710-every-shard-gets-every-pulse.md).
