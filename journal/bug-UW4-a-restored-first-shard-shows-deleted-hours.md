# UW4: a restored shard 0 shows hours that the others have deleted (open)

**Found by** a model that tested upgrades and restores. A query got 200 with 292 of 600 series.

**How it shows.** Retention deletes some hours. Shard 0 alone is restored from a backup that has them. If retention has been raised over those hours, or is raised within a day of the restore, queries of them see only shard 0's series.

Any other restored shard does the same, if retention was raised before its restore. That is the price of mending [UW1](bug-UW1-a-restored-shard-obeys-old-floors.md).

**Cause.** Shard 0 decides the floors, so it follows none, and a restore takes its own back.

**What failed.** `Settings.Succeeding` took the other shard's floors, and shard 0 followed them. That passed the test below, and failed `shard.TestRestoringShardAfterShardUndoesATooShortRetention`: an operator who restores one shard after another, to get those hours back, loses them again on all. After the first shard, the cluster cannot tell which of the two is meant.

**Test.** `shard.TestKnownARestoredDecidingShardShowsNoHoursThatTheOthersHaveDeleted`.
