# H3: a new shard waits for every store, and query nodes remember its root

**Showed.** `fanout init` founded a shard twice, and 50 of 100 writes were lost. On the same stores, the two histories mixed.

**Cause.** Founded replicas asked only each other, and nothing told one founding from the next.

**Fix.** A founded replica hears every store of the topology first, and is an empty disk if one has the shard. A shard has no entries until its identity is committed, and a folder from `init` copies from one history only.
A query node refuses a history with another root, also after a restart ([H19](bug-H19-remember-what-two-old-disks-lack.md)). A rival that the topology drops stops nobody.
An earlier mend ([111](111-ask-every-store-and-name-the-founding.md)) tied the cluster's name to its first shards. It refused every topology that was written by hand, and is gone.

**Test.** `replica.TestInitOnOtherStoresFoundsNothing`, `TestAFolderFromInitCopiesFromOneHistory`, `TestARivalThatLeavesTheTopologyIsForgotten`, `store.TestAQueryNodeRefusesAShardThatHasLostWrites`, `TestInitOnStoresThatReplaceTheOldOnesIsRefused`.

**Cost.** A new cluster takes no writes until all of its stores have run.

**What stays.** A query node that is new, or has lost its folder, remembers nothing unless another in reach does. With three stores that got `init` again, or new ones in a topology that drops the old, that is a cluster's first day, byte for byte.
Both histories are kept when they meet. `replica.TestKnownASecondInitLosesNothing` shows it.
