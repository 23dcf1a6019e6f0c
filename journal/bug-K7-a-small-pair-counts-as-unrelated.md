# K7: A small pair with targets of its own can count a result twice (open)

- **Found by** the project, as a known limit.
- **Cause.** It passes for two unrelated senders.
- **Fix.** None was tried. Since [401](401-proof-from-the-series-own-shard.md), `strangers.go` could be confined to version 2, but real strangers would then lose their brief series.
- **Test.** `TestKnownASmallPairThatDiffersInACommonTargetCountsNothingTwice` in `internal/ingest`.
