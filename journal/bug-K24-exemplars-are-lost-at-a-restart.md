# K24: a query node's restart loses its exemplars

**Found by** the developers of 0.2.0, by reasoning. It stays open.

**Cause.** They are only in the memory of the node that took them, as the manual says.

**Why it stays.** The fix is to put them into the shards' logs and files, which is a new kind of stored data. That was not tried.

**Test.** `e2e.TestKnownExemplarsOutliveARestart`.
