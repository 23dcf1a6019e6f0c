# PA1: A series that lives only within a takeover is never stored (open)

- **Found by** the judge of worlds.
- **Cause.** Its whole life lies in the gap between two turns, where the old holder's last version still shows.
- **Failed attempt.** Storing each sample with a stale marker a millisecond later passed the judge, but counts twice at those very times. See [401](401-proof-from-the-series-own-shard.md) and [451](451-what-no-design-of-ha-pairs-avoids.md).
- **Test.** `TestWorldsKeepTheInvariants` in `internal/ingest`, kind "a pair without up".
