# PA2: A lone sender's `up` can still get a stale marker

- **Found by** the judge of worlds.
- **Cause.** Not traced. It showed in 2 of 9 worlds after SN9's fix, at an interval of 60 s.
- **Fix.** A target with one member is never in doubt, since no standby can have said that it has gone. That ended it, at no cost.
- **Test.** `TestWorldsKeepTheInvariants` in `internal/ingest`, kind "a lone server with failing targets".
