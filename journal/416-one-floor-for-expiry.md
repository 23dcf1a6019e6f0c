# 416: Shards delete expired samples behind one floor

**Problem.** A raise of retention raced each shard's own deletion ([OP9](bug-OP9-raised-retention-shows-some-shards.md)).

| Option | Verdict |
| --- | --- |
| Hide for ever what any shard has deleted | Needs no version, but a raised retention could then take no backfill of that time. Not built |
| A new version of the settings for each floor | Spreads by itself. But a restored shard 0 would soon overtake the others' version with its old retention ([OP10](bug-OP10-restore-shortens-retention.md)). Not built |
| Floors inside the settings, which move within one version | Chosen |

**Choice.** Shard 0 keeps the day of grace as before, and records each deletion in its settings as a floor. Another shard deletes only for a floor, before it adopts the settings that bring it.
So no shard can learn of a raise without the floors that came before it. A leader whose own day is over asks shard 0, as it does for any doubt about settings.

A floor names the version that it was decided under. A shard passes over those from before its own version, so none deletes a later backfill, and a restored shard 0 deletes nothing by an old retention.
The last four floors that no later one covers are kept, for a shard that has been away.

**Cost.** While shard 0 is down, or has an unconfirmed gap, no shard frees space.
