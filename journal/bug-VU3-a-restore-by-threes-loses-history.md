# VU3: a restore by threes lost history, unless retention was raised first

**Found by** a model that tested upgrades and restores. Release 0.2.0 does not have it.

**How it showed.** A backup had a retention of 30 days. Retention was then set to 7 days, and the day of grace ended. Every shard was restored by threes, shard 0 last, which brought back the 30 days. A query got 200 with 292 of 600 series.

**Cause.** The fix of [UW1](bug-UW1-a-restored-shard-obeys-old-floors.md) spared a restored shard only the floors of earlier settings. It obeyed one of the present settings at once.

**Fix.** For a floor of the present settings, a shard that was ever restored or recovered deletes only what it has itself hidden for a day. It does not record a floor that it has put off.
So later settings that still have that floor make it delete first, and a raise shows all shards or none. A restored shard 0 no longer has the floor, and then the samples stay. The script now gets 600 of 600.

**What was rejected,** by reading. To skip such a floor for good, as for earlier ones, would have a plain raise show only the restored shard.

**Cost.** A rule of `Apply`, under cluster version 3. A restored shard frees the space of expired samples a day later. Any change of settings in that day, but for a restore of shard 0, ends it.

**Test.** `shard.TestARestoredShardKeepsExpiredSamplesForADayOrUntilARaise`.
