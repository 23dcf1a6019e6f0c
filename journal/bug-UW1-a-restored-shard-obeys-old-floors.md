# UW1: a restored shard deleted history inside retention

**Found by** a model that tested upgrades and restores. Release 0.2.0 does not have it.

**How it showed.** A retention that was too short had deleted history, and was raised again. The stores were restored by threes, those of shard 0 last. A query then got 200 with 292 of 600 series.

**Cause.** A restored shard has its backup's settings, so it took itself for one that had been away, and obeyed every [floor](416-one-floor-for-expiry.md) since.

**Fix.** A shard notes its restore or recovery, until it next has news from shard 0. Of that news, floors of earlier settings delete only what the present retention has expired. A shard that comes from cluster version 2 does the same, since that version notes nothing.

**A first version** let a restored shard hear of no floor until the next change of settings. A raise after the restore then showed 308 of 600 series. It now asks shard 0 at once.

**Cost.** A field in the checkpoint and a rule of `Apply`, under cluster version 3. Until the other shards are restored too, queries of those hours see only the restored ones, as in 0.2.0 ([UW4](bug-UW4-a-restored-first-shard-shows-deleted-hours.md)).

**Test.** `shard.TestARestoredShardObeysNoOldFloorInsideRetention`.
