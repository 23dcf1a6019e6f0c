# DX7: a start finishes the deletion of a shard that has moved away

**Showed.** By reading: a store that was killed while it deleted such a shard kept the files for ever.

**Cause.** Its log already had the tombstone, so nothing opened the folder again.

**Fix.** A start deletes the files of each shard whose tombstone no longer counts on the store, unless it has found the log damaged.

**Test.** `TestAStartFinishesTheWipeOfAShardThatHasMovedAway`.
