# Read only as far back as every shard is whole

**Problem.** A restored shard can have hours that retention has deleted from the others. If retention covered them, a query got 200 with 292 of 600 series ([UW4](bug-UW4-a-restored-first-shard-shows-deleted-hours.md)).
0.3.0 asked every leader before a raise. That missed a retention that was raised before the restore, and stores that were stopped during the raise ([XL4](bug-XL4-a-raise-while-restored-stores-are-stopped.md)).

| Option | Result |
| --- | --- |
| Delete the restored hours | Tried for UW4. An operator who restores shard after shard loses them on all |
| Refuse the raise (0.3.0) | It checks one moment, and the difference can come later |
| Answer 503 for such windows | Not tried. Every look-up without a `start` would fail, for as long as retention lasts |
| Hide them | Chosen |

**Choice.** Each shard keeps the latest time before which it has ever deleted, and reports it. If the shards differ, and retention covers the greatest, that is the read's bound of retention (`feed/whole.go`).
Queries, look-ups, remote read and caches already go by that one bound, so none of them changed but for the warning. Nothing is deleted, so any order of restores works. If all shards lack the same hours nothing is hidden, and a backfill shows.

**Cost.** While shards differ, a backfill into older times is hidden too, until `--accept-partial-history`. The check before a raise was deleted at first, which left nothing to guard a raise until an upgrade from 0.3.0 is finished. It is back for that time alone.

**Wrong guess.** The sample store's own bound looked like that number for checkpoints of 0.3.0. But a backfill moves it back, only on the shards that it touches, so an upgrade would have hidden that backfill. The floors in the settings stand in for it.
