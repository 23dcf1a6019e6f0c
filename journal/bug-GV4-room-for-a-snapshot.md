# GV4: samples were deleted to make room for a snapshot that lacked them

**Showed.** In simulation. A shard went on from two old disks (H19), and the latest disk was then found. It could not hold the shard twice, so the replica deleted its samples first.

**Cause.** Timelines were compared only once the snapshot had arrived.

**Fix.** The samples go only if a peer's report shows that it has them all. If a peer has got as far and does not, they are set aside.

**Test.** `replica.TestSamplesAreNotDeletedForRoomUnlessAPeerHasThem`, `TestOutdatedSamplesAreDeletedForRoom`.

**Cost.** Such a store, if it was away over a recovery or 32 changes of leader, cannot catch up until an operator has deleted the copy.
