# SN6: A new shard loses the first scrapes of new targets (open)

- **Found by** a model that tested senders.
- **Cause.** `expects` takes it for a twin for ten minutes.
- **Fix.** None was tried. [400](400-turns-for-targets-proof-for-series.md) has the plan.
- **Test.** `TestKnownWorldsKeepTheInvariants` in `internal/ingest`, kind "a new shard".
