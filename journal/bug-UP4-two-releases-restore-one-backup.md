# UP4: Stores that two releases had restored never agreed across a split

**Found by:** a model that tested upgrades and restores.

**How it showed:** Midway through an upgrade, each store was restored by its own binary, from a backup from before a split. The parent and the child never began.

**Cause:** Since [OP8](bug-OP8-restore-across-a-split.md), `restore` makes the later splits in its seed. Release 0.2.0 does not, so the seeds differed.

**Fix:** A seed's term is derived split by split, so a replica can tell that a peer has the same backup with fewer splits. It then offers that seed, forks after the peer, and copies its files. The shard splits again as in 0.2.0. A child's seed that has yet to begin no longer stops its parent.

**What failed, or was rejected:** Making no splits in a backup of cluster version 2 was rejected, since OP8 would then be back for every backup that users have today. A made split was first told by its index alone. `TestSearchOfSplits` refuted that with a backup of a real child at its birth, so made splits now have even identities.

**Cost:** One more field in the stores' envelopes, which 0.2.0 ignores. Such a restore copies the shard once more, and has OP8 as 0.2.0 does.

**Test:** `TestStoresAgreeThoughSomeWereRestoredWithoutTheSplits` in `internal/store`.
