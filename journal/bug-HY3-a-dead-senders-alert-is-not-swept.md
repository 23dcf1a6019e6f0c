# HY3: What only a dead sender had was not swept

- **Found by** a model that tested HA pairs.
- **Showed.** An alert that only the elected sender had still fired two minutes after that was killed. 0.2.0 ended it. A dead standby's own series stayed likewise.
- **Cause.** Only a handover swept, and these never change hands. [SN8](bug-SN8-alerts-at-several-intervals.md) had given each alert a family of its own.
- **Fix.** Every 5 s the book looks for senders that a twin has outlived, and sweeps their alerts and single series (`orphans.go`). Each marker stands a few milliseconds before a sample that was due, so it hides next to nothing if a backlog comes after all.
- **Cost.** A walk of the families every 5 s, for 5 minutes after a sender falls silent.
- **Still open.** Since [NF3](bug-NF3-a-sweep-cuts-a-hole-in-a-backlog.md), a series whose next sample cannot be foreseen is not swept. `TestKnownADeadSendersNewAlertIsSwept` shows it.
- **Failed attempt.** Such an alert got its marker at the time of the sweep. That test passed, but an alert whose sender was only cut off was then hidden until its next sample. Up to the sweep, both send the same requests.
- **Test.** `TestAnAlertThatOnlyADeadSenderHadIsSwept` and `TestADeadStandbysOwnSeriesAreSwept` in `internal/ingest`. `TestASeriesThatOnlyTheStandbyHasIsStoredWhole` now demands that marker, since its standby stops.

This went with the design that caused it. Cluster version 4 stores every sender's samples, and merges them when reading: see [700](700-the-rule-for-ha-groups.md) and [710](710-every-shard-gets-every-pulse.md).
