# PA1: A series that lives only within a takeover is never stored (open)

- **Found by** the judge of worlds.
- **Cause.** Not traced. It showed in 1 of 9 worlds, at a restart; the dead holder's turn probably covers the series' whole life.
- **Fix.** None was tried. [400](400-turns-for-targets-proof-for-series.md) has the plan.
- **Test.** `TestKnownWorldsKeepTheInvariants` in `internal/ingest`, kind "a pair without up".
