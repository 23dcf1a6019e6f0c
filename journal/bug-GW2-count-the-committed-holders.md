# GW2: a backfill got 204 without one replica of a child

**Found** by a model that tested rules.

**Showed.** Through a query node with an old topology, and with a child's new store paused, 45 of 60 backfills got 204. That store later answered without 7 of them.

**Cause.** `everyReplica` asked the stores that the node had heard of, and counted nobody.

**Fix.** Each store's confirmation names the holders of its committed configuration (`topology.Committed`). All who are named must have confirmed, and at least three. A store of 0.2.0 names nobody, and a query node of 0.2.0 ignores the reply, so this needs no cluster version.

**Not chosen.** Counting alone misses a move that ends between two confirmations.

**Cost.** Such a node answers 503 to backfills until it has the topology.

**Test.** `ingest.TestWorkThatNeedsAllReplicasFailsOnANodeThatHasHeardOfTwo`.
