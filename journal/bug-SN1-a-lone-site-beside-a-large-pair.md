# SN1: A lone site loses the first scrapes of new targets (open)

- **Found by** a model that tested senders.
- **Cause.** Sites share a sender's rank and twins, so it waits for another site's replica.
- **Fix.** None was tried. [400](400-turns-for-targets-proof-for-series.md) has the plan.
- **Test.** `TestKnownWorldsKeepTheInvariants` in `internal/ingest`, kind "a lone site beside a large pair".
