# HY4: A lasting version counts twice (mended for alerts, open otherwise)

- **Found by** a model that tested HA pairs.
- **Showed.** A standby restarted on an empty disk, and `count(ALERTS)` was 2 for 75 s: pending beside firing. It was a regression from 0.2.0.
- **Cause.** Since [401](401-proof-from-the-series-own-shard.md), any series that lasts in the standby is stored.
- **Fix.** `alertstate` never tells targets apart, and an alert's sample without proof is probed for in its other state. The book drops it unless that state was the sender's own. It costs one more probe for such samples.
- **Open.** Any other lasting version is the same bytes as two shards that divide a target. [451](451-what-no-design-of-ha-pairs-avoids.md) has the argument and the attempt. By reading, an alert also counts twice if it has lasted in the standby alone, and only then becomes pending in the holder.
- **Test.** `TestAnAlertThatIsPendingAgainInTheStandbyCountsOnce` and `TestAnAlertThatOnlyTheStandbyHasIsStoredInBothStates` in `internal/ingest`. `TestKnownALastingVersionCountsOnce` has the workload and the checks of 0.2.0's `scrapeVLLM`, and still fails.

**Since [700](700-the-rule-for-ha-groups.md).** Still open. Alerts show in the leader's state, and `le` and `quantile` in its spelling. Three ways to hide a rule's other versions each hid true results. See `TestKnownALastingVersionCountsOnce` in `internal/storage/pairs/pairstest`.
