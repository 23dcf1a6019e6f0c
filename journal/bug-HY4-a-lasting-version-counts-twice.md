# HY4: a standby that restarts on an empty disk doubles each firing alert (open)

**Found by** a model that tested HA pairs. It breaks P42 and B1, and is a regression from 0.2.0. The limit on lasting versions in [HA pairs](../docs/ha-pairs.md#limits) covers it, but it takes only a pod without a volume.

**Recipe.** Two real Prometheus servers are a pair. Both scrape `base 1`, and have an alert on `base` with `for: 80s`. Once it fires in both, stop the standby, remove its data and start it.
The elected sender has no fault. After 105 s, ask for `count(ALERTS)` since the restart.

**Showed.** The count is 2 for 75 s, pending beside firing, in 2 runs of 2. Each sender has 1. A restart that keeps the disk passes, and so does 0.2.0.

**Cause,** by reading. Since cf0b8c58 ([401](401-proof-from-the-series-own-shard.md)), any series that lasts in the standby is stored, even a version of one that the elected sender has.

**A test was eased.** `scrapeVLLM` had each sender send its own lasting version, and was changed to versions of two scrapes so that it passed.
The model that read that change found the old form right and the new one less strict. The old form, of 0eb8c8c2, is back as the first test below, with the same workload and checks.

**Tried.** Nothing yet. For `ALERTS`, the holder's series with the other `alertstate` could count as proof. That would not mend other versions.

**Tests.** `ingest.TestKnownALastingVersionCountsOnce` and `ingest.TestKnownAnAlertThatIsPendingAgainInTheStandbyCountsOnce`.
