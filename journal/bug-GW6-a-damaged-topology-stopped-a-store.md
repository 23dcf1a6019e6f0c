# GW6: after a split, a damaged saved topology kept a store from starting

**Found** by a model that tested growth.

**Showed.** Each start exited with "this store has shard 3, which its topology lacks".

**Cause.** The store fell back on its first file, and asked peers only under `--join`.

**Fix.** If the saved copy is damaged, or the folder has a shard that the topology lacks, a node asks the nodes of the topology that it has. It goes on to the next if an answer lacks this node or one of its shards, which also ends the exit of a new store whose first `--join` is behind.

**Cost.** Such a start waits up to 10 s for each peer that hangs.

**Test.** `e2e.TestAStoreThatHasSplitFetchesTheTopologyThatItHasLost`.
