# OU5: shards moved before a query node had the file (fixed)

**Found** by a model that tested what Fanout assumes of other programs.

**Showed.** With one query node's copy of the topology 60 s late, as from a kubelet, all requests through it got 503 for that minute. The chart's Job could also end before any move had begun.

**Cause.** Stores followed their files at once, and the late node had no address for the new stores.

**Fix.** A running store follows a file that adds stores only once the query nodes in reach have its version, or after two minutes. If each shard keeps a store that the late node knows, it waits only 30 s. The Job waits for the chart's version, by `fanout status --topology-version`. In the same case, 0 of 996 requests now fail.

**Not chosen.** To fetch the file from a store. It has no signature, so a store's stolen key could then write the topology.

**Later than those limits,** requests still failed in two ways.

| Case | Failed before | Fix | After |
| --- | --- | --- | --- |
| Two zones grow, and the file is 80 s late | 6 of 496, all writes | A write to a leader that the topology lacks goes through the followers at once | 0 of 2,588, in two runs |
| Three zones grow, and it is 150 s late | 8 of 1,540 | The two minutes begin again whenever a query node says that it is behind | 0 of 2,336 |

Stores no longer wait for a query node that the new file drops.

**What failed.** To wait without a limit for every file that adds stores. One query node with an old file then stopped a growth that it would have served through, as in the script of GW2.

**What that left.** A file that also takes a store out may be a repair, and a shard that is short of a replica is worse than failed requests through one node. So that wait still ends after two minutes.
Nor does a store wait when it starts, or for a node that has never answered. A node that so loses a shard is not ready, and a balancer passes it over.

**Cost.** Growth by copied files begins later. If a shard goes to new stores only, it does not begin until each query node in reach has the file, or it is handed over.

**Test.** `spread.TestStoresFollowAFileWithNewStoresAfterTheQueryNodes`, `TestGrowthTakesNoShardFromAQueryNodeInReach` and `ingest.TestAWriteReachesALeaderThatTheTopologyLacks`.

**The rest, in 0.4.0.** Whether a file is a repair can be asked. Every two minutes a waiting store asks the stores that the file takes out, and goes ahead only if one is silent.
So a query node in reach loses no shard to a planned retirement, however late its file is. A repair still comes first. See `TestARetirementTakesNoShardFromAQueryNodeInReach` and `TestTheRetirementOfADeadStoreWaitsForAQueryNodeOnlyAWhile`.
