# XW1, XW7: tombstones stopped a restore

**Found by** a model that tested placement on real processes, at 8d057ec8.

**How it showed.** A shard had moved twice, and its second stores were removed. Restored, it said that those stores "hold it", and `fanout recover` was refused (XW1). A shard that was restored, moved, and restored from the same backup said that two disks were gone (XW7).

**Cause.** The first stores' tombstones name the configuration to which the shard left, and replicas with no later one took it for the newest.
In XW1 its holders then counted as a quorum that might go on. The same happened if they still ran, with emptied disks. In XW7 both restores forked in the same term, so the first history passed for the second until that had an identity, and the marks of the replaced folders counted against it.

**Fix.** A configuration that only tombstones know stops no fork, once two of its stores say that they have no replica, or have been removed by a later topology. That is no more than a shard that has never moved is allowed. A replica that has just rolled back ignores the tombstones of stores that are not its holders.

**Cost.** None.

**Tests.** `TestAShardThatHasMovedTwiceIsRestored`, `TestAShardThatHasMovedTwiceIsRecoveredFromItsSamples` and `TestABackupIsRestoredAgainAfterAMove`. All their cases failed before.
