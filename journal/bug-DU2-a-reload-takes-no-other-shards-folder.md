# DU2: a reload takes no other shard's folder

**Showed.** The folders of two shards were exchanged on all three running stores, and put back after 15 s. Two replicas of each shard then gave way, and replaced their own sound manifests by empty ones.
The copies that they set aside had no samples, and the shards stopped until `fanout recover`.

**Cause.** [DV4's check](bug-DV4-another-shards-folder-is-set-aside.md) came at the end of loading. By then a reload had adopted the other shard's files and past, by which the replica judged its peers.

**Fix.** A checkpoint's state begins with its owner, which is checked before anything is loaded.

**Test.** `TestAReloadTakesNothingOfAnotherShardsFolder`.
