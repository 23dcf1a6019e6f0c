# PA2: A lone sender's `up` can still get a stale marker (open)

- **Found by** the judge of worlds.
- **Cause.** Not traced. It showed in 2 of 9 worlds after SN9's fix, at an interval of 60 s.
- **Fix.** None was tried. [400](400-turns-for-targets-proof-for-series.md) has the plan.
- **Test.** `TestKnownWorldsKeepTheInvariants` in `internal/ingest`, kind "a lone server with failing targets".
