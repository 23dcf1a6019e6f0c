# K10: a query node that restarted before a move refused the holders

**Found** by the model that made [audit 345](345-audit-the-release-after-its-last-fix.md).

**Showed.** With all three holders retired and their successors not started, a restarted query node answered 503 "another history".

**Cause.** A history needs the word of a wanted store if it is new to the node. One that the node remembered from before its restart counted as new.

**Fix.** It no longer does, whether the memory is from the node's folder or from another query node. The replica is still held to the remembered log, so the node trusts no more than if it had kept running.

**What stays.** A node to which nobody can give that memory waits for the new stores ([H21](bug-H21-go-by-the-shards-own-stores.md)).

**Cost.** None.

**Test.** `feed.TestARestartedNodeGoesOnWithTheHistoryThatItRemembers`, `e2e.TestQueryNodesRestartWhileAllHoldersAreRetired`.
