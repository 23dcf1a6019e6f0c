# DU3: another cluster's folder is set aside

**Showed.** A stopped store's `shard-1` was replaced by that of an older cluster. As in [DV4](bug-DV4-another-shards-folder-is-set-aside.md), the replica said "catching up with the leader" for as long as the run lasted. No answer was wrong.

**Cause.** A checkpoint named its shard, but not its cluster.

**Fix.** It names both. `fanout restore` writes the name of the cluster that it restores to.

**Test.** `TestAnotherClustersFolderIsSetAsideUnlessItWasRestored`.
