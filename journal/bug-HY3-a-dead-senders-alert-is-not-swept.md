# HY3: a dead sender's alert is not swept, and shows as firing (open)

**Found by** a model that tested HA pairs. It breaks P42 and D45, and is a regression from 0.2.0.

**Recipe.** Two real Prometheus servers scrape two targets of one job. One alert of that job always fires in both, and `TargetDown` is `up == 0`.
Have one target fail for the elected sender alone, and kill that sender 45 s later.

**Showed.** Two minutes after the kill, `ALERTS{alertname="TargetDown"}` still shows, beside an `up` of 1 for all targets. 0.2.0 ends it 20 s after the kill. It passes if the alert resolves before the kill.

**Cause,** by reading. [SN8](bug-SN8-alerts-at-several-intervals.md)'s fix (1c0043fe) gives each `alertname` a family. The standby never writes to this one, so it has no handover and no sweep.

**Alike.** Nothing sweeps a series with turns of its own when its standby dies. With scripted senders, one still showed 125 s later, when the run ended. A version then counts twice until the lookback is over. That case has no test.

**Tried.** Nothing yet.

**Test.** `ingest.TestKnownAnAlertThatOnlyADeadSenderHadIsSwept`.
