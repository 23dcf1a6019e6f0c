# VU2: a slow backup has an expired hour for only some shards

**Found by** a model that tested upgrades and restores. Release 0.2.0 does not have it.

**How it showed.** The shards deleted an hour between two snapshots of a backup. After a restore of all stores and a raise of retention, a query got 200 with 205 of 600 series.

**Cause.** Shard 0 was copied before a floor that the others had obeyed. That is the state of [UW4](bug-UW4-a-restored-first-shard-shows-deleted-hours.md).

**Fix.** That of UW4: a raise over that hour is refused for a day, and the error names the longest retention that leaves it out.

**Cost.** After such a restore, a long raise takes two steps, a day apart.

**Test.** `store.TestARaiseShowsNoHoursThatOnlyARestoredDecidingShardHas`, which restores all stores from snapshots of two times.
