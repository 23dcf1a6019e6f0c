# K30: A takeover shows a replaced series beside its successor (open)

- **Found:** a known limit, reproduced by a model that tested senders.
- **Cause.** The new holder's first scrape is stored about 10 s before its sweep.
- **Fix.** None was tried. [400](400-turns-for-targets-proof-for-series.md) has the plan.
- **Test.** `TestKnownATakeoverNeverShowsTwoVersions` in `internal/ingest`.
