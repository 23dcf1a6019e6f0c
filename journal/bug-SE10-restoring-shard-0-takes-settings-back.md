# SE10: Restoring shard 0 takes the local retention back

**Found by:** a model that reviewed the code, on 8d057ec8.

**How it showed:** With 20 days set, a restore of shard 0 brought back 2, and the other shards sent their days to the bucket for good. Another model saw the other shards drop exemplars as their memory went back (YL11).

**Cause:** `Succeeding` merged some fields by hand, and every other went back.

**Fix:** `merged` names every field. The longer local retention holds, unless the bucket was switched on or off since. The exemplars' memory and the placement hold too, and the retentions are merged under one name of the heir. From cluster version 5 the merge also happens when changes on the restored shard have passed the version of a shard that had yet to ask, as one without a leader. See [1200](1200-only-a-stated-wish-shortens-a-retention.md).

**Cost:** Limits still go back with shard 0, as the manual says.

**Test:** `TestARestoreTakesBackNothingThatProtectsSamples` and `TestTheMergeNamesEverySetting` in `internal/base/settings`, and `TestChangesAfterARestoreTakeNoRetentionFromAShardThatHasYetToAsk` in `internal/store`.
