# OU5: shards moved before a query node had the file

**Found** by a model that tested what Fanout assumes of other programs.

**Showed.** With one query node's copy of the topology 60 s late, as from a kubelet, all requests through it got 503 for that minute. The chart's Job could also end before any move had begun.

**Cause.** Stores followed their files at once, and the late node had no address for the new stores.

**Fix.** A running store follows a file that adds stores only once the query nodes in reach have its version, or after two minutes. If each shard keeps a store that the late node knows, it waits only 30 s. The Job waits for the chart's version, by `fanout status --topology-version`. In the same case, 0 of 996 requests now fail.

**Not chosen.** To fetch the file from a store. It has no signature, so a store's stolen key could then write the topology.

**What stays.** A file that is later than those limits still leaves its node without the new stores.

**Cost.** Growth by copied files begins up to two minutes later.

**Test.** `spread.TestStoresFollowAFileWithNewStoresAfterTheQueryNodes`.
