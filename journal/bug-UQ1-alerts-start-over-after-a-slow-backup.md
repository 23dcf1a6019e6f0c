# UQ1: After the restore of a slow backup, firing alerts started over

Found by a model that tested upgrades and backups, on `bf167d7f`.

- **How it showed:** 27, 19 and 14 of 80 alerts had to wait out `for` again.
- **Cause:** Each shard's snapshot has its own time. A mark in a late shard named members that the early ones lacked.
- **Fix:** If a state lacks members, a binary search of the last hour finds the last that is whole. Its firing alerts go on if the next result has them. They are not sent before that, since they may have ended.
- **Cost:** Up to 12 more reads of the state at an interval of 1 s, for at most 5 s. That also follows refused or deleted members.
- **Missed at first:** Pending alerts still started over. They now go on too, but the time that their shard lacks does not count toward `for`, as after a restart of Prometheus. The search also revived ended alerts ([AL19](bug-AL19-a-deletion-revives-an-old-alert.md)).
- **Test:** `TestAlertsOutlastTheRestoreOfShardsFromDifferentTimes`, `TestAPendingAlertLosesOnlyTheTimeThatARestoredShardLacks`.
