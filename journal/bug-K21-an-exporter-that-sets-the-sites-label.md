# K21: A series goes by another site's `up` (open)

- **Found by** a model that tested senders.
- **Cause.** The site's label seems inner once an exporter sets it.
- **Fix.** None was tried. [400](400-turns-for-targets-proof-for-series.md) has the plan.
- **Test.** `TestKnownWorldsKeepTheInvariants` in `internal/ingest`, kind "an exporter that sets the site's label".
