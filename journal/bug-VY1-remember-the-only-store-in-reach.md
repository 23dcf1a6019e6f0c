# VY1: a query node saves what the only store in reach has told it

**Showed.** In a test: one store was down, and a query node was cut off from another. Its file `histories` stood still, so after a restart it would have taken two old disks for sound, as in H19.

**Cause.** [LY1](bug-LY1-remember-only-what-two-stores-say.md) saves only what two stores have reported.

**Fix.** When a shard's other stores have been silent for 5 s, a report also counts once the same store's log has gone on from it. That takes a quorum, and does not follow a false report.

**Test.** `feed.TestTheFileFollowsTheOnlyStoreInReach`.

**What stays** is part of H19: the file stands still for those 5 s, and while the only other store in reach is one that lacks the writes. `TestKnownTheFileHasWritesThatOnlyOneStoreInReachHas` is expected to fail.
