# K1: Shards that divide one target lose series (open)

- **Found by** a model that tested senders.
- **Cause.** They share an `up`, and so count as a pair.
- **Fix.** None was tried. [400](400-turns-for-targets-proof-for-series.md) has the plan.
- **Test.** `TestKnownWorldsKeepTheInvariants` in `internal/ingest`, kind "shards that divide one target".
