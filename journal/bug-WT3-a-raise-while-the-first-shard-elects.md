# WT3: a raise went unchecked while shard 0 had no leader

- **Found by** a model that tested the fix of [UW4](bug-UW4-a-restored-first-shard-shows-deleted-hours.md). 0.2.0 does not have it.
- **Showed.** A raise came just after the restored stores started, or after a kill. A query then got 292 of 600 series.
- **Cause.** The check asked once, and took no answer for a pass. The raise itself then waited for a leader.
- **Fix.** Each shard is asked for 2 s. From version 3 on, shard 0 is asked for 8 s, and the raise fails without its answer.
- **Test.** `store.TestARaiseShowsNoHoursThatOnlyAShardRestoredWithTheDecidingOneHas`.
