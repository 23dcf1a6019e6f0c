# SN2: Behind a relay, a site loses its rules' results while a replica is down (open)

- **Found by** a model that tested senders.
- **Cause.** A request with two sites makes their label seem inner, and their targets merge.
- **Fix.** None was tried. [400](400-turns-for-targets-proof-for-series.md) has the plan.
- **Test.** `TestKnownWorldsKeepTheInvariants` in `internal/ingest`, kind "sites behind a relay".
