# WT1: in an unfinished upgrade, a raise after a restore showed only some shards

- **Found by** a model that tested the fix of [UW4](bug-UW4-a-restored-first-shard-shows-deleted-hours.md). 0.2.0 does not have it.
- **Showed.** Three of six stores were restored at cluster version 2, and retention was raised. A query got 308 of 600 series, also if the upgrade was finished in between.
- **Cause.** The check of a raise was off below version 3, and asked only what shard 0 had. Version 2 leaves no floor for the others to obey.
- **Fix.** It runs at any version, every restored shard says what it has, and only a floor that shard 0 really holds is taken to be obeyed. A leader of 0.2.0 cannot answer, and is left out. The finder's script shows the fix at version 2. The project's test covers only the other shards' reports.
- **Test.** `store.TestARaiseShowsNoHoursThatOnlyAShardRestoredWithTheDecidingOneHas`.
