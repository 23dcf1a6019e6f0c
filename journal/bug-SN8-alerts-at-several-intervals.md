# SN8: A healthy pair's firing alerts vanish (open)

- **Found by** a model that tested senders.
- **Cause.** A job's alerts are one target with one cadence.
- **Fix.** None was tried. [400](400-turns-for-targets-proof-for-series.md) has the plan.
- **Test.** `TestKnownWorldsKeepTheInvariants` in `internal/ingest`, kind "alerts at several intervals".
