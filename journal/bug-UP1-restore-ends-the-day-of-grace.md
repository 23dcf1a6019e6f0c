# UP1: A restored shard 0 deleted history by the backup's retention

**Found by:** a model that tested upgrades and restores.

**How it showed:** Retention was raised just after a backup, and shard 0's stores were restored 20 hours later. Old times then had 308 of 600 series.

**Cause:** The backup's age counted towards the day of grace, so the first entry deleted what was hidden, before another shard could bring the longer retention.

**Fix:** From cluster version 3 on, the first entry after a restore or a recovery begins the day again.
A backup of version 2 begins under 0.2.0's rules, which cannot change, since that release may apply the same entries. But the leader chooses the entries. Its first is a tick that gives the wall clocks' time as that at which nothing on the disk had expired.
By either release's rules that shows the hidden samples, and the next entry, which is proposed with it, hides them for a new day.

**What failed, or was rejected:** Leaving out only the backup's age was rejected, since a backup may be from a moment before the day ends. Changing the state in `restore` was rejected too: stores that two releases had restored would differ. So was beginning at the cluster version of the other stores, which helps neither before `--finish` nor when all stores are restored.

**Cost:** Expired samples stay on disk for up to a day longer after a restore or a recovery. A shard whose first leader still runs 0.2.0 has that release's bug.

**Test:** `TestARestoredDecidingShardBeginsItsDayOfGraceAgain` and `TestARestoredShardOfVersion2BeginsItsDayOfGraceAgain` in `internal/store/shard`, and `TestTheAgeOfABackupOfTheLastReleaseEndsNoDayOfGrace` in `internal/store`.
