# HX3: a read names the histories that it is meant for

**Showed.** A read could be answered by a replica of another history than its store had last reported, and a query node that had heard fewer than two of a shard's stores could use a fork.

**Cause.** Only reports and receipts named a history.

**Fix.** Each request carries every shard's, and a replica of another refuses. For the second part see [HX1](essay-query-node-memory.md#reads-and-writes-must-use-the-same-judgement).

**Test.** `store.TestAReadIsRefusedByAnotherHistoryThanItWasMeantFor`.

**Cost.** 4 bytes for each shard in each request to a store.

A restarted node takes another history than it had only from two of the shard's stores (`feed.TestARestartedNodeHoldsReplicasToWhatItHadHeard`). So one that was down during a recovery cannot read the last replica alone, until it has heard a second.

**What stays.** A query node with an empty folder that reaches just one of the shard's own stores believes it, as P25 demands. That is wrong only if this store serves a fork, with a quorum of stores that the shard has left. `feed.TestKnownANewNodeBelievesNoLoneStoreWithAFork` shows it.

**Fixed** by [731](731-hold-a-poll-to-the-marks.md), which narrows P25 by that case (`feed.TestANewNodeBelievesNoLoneStoreWithAFork`).
