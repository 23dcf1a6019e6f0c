# UP1: A restored shard 0 deleted history by the backup's retention

**Found by:** a model that tested upgrades and restores.

**How it showed:** Retention was raised just after a backup, and shard 0's stores were restored 20 hours later. Old times then had 308 of 600 series.

**Cause:** The backup's age counted towards the day of grace, so the first entry deleted what was hidden, before another shard could bring the longer retention.

**Fix:** From cluster version 3 on, the first entry after a restore or a recovery begins the day again.

**What failed, or was rejected:** Leaving out only the backup's age was rejected, since a backup may be from a moment before the day ends. Changing the state in `restore` was rejected too: stores that two releases had restored would differ.

**Cost:** Expired samples stay on disk for up to a day longer after a restore or a recovery. A backup of cluster version 2 begins under that version's rules, and so can still delete at its first entry.

**Still open:** That case. Release 0.2.0 may apply the same first entry, so a replica that kept the samples would differ from it. No fix was built. `TestKnownARestoredShardOfVersion2BeginsItsDayOfGraceAgain` shows it.

**Test:** `TestARestoredDecidingShardBeginsItsDayOfGraceAgain` in `internal/store/shard`.
