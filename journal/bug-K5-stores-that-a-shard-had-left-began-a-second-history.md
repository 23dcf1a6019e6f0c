# K5: stores that a shard had left began a second history

**Found** by the search, in [200](200-ask-recorded-holders-and-three-bystanders.md).

**Showed.** Of nine simulated stores, the first three have handed their shards to the last three. Under the first topology, `init`, `restore` or `recover` on those three began a second history. 0.1.0 waited.

**Cause.** They asked only the holders that their topology recorded, and three bystanders, whose topology was as old.

**Fix.** Every listed store is a witness again. [426](426-call-the-roll-once-for-all.md) has how.

**What stays,** as in 0.1.0: a store that the old topology does not list cannot be asked.

**Cost.** `recover` and `restore` need every listed store to run, or to be removed.

**Test.** `replica.TestStoresThatAShardHasLeftBeginNoSecondHistory`, which replaces a test that demanded the opposite. The search's scene `moved` now passes with no bystander.
