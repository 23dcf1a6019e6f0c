# RE2: Idle series over a limit kept an HA standby on 503

- **Found by** a model that checked a record of requests.
- **Showed.** [HY2](bug-HY2-refused-series-take-no-room-in-the-book.md) showed again if the refused series had an old sample.
- **Cause.** A probe barred only series that the shard lacked.
- **Fix.** It also bars one whose last sample is older than `--series-idle-after`, if its scope has no room for active series.
- **Cost.** Such a series may be active for as long again. Its first new sample is then stored out of turn.
- **Test.** `TestAStandbysIdleSeriesOverALimitAreRefusedAndNotSetAside` in `internal/ingest`.
