# GY3: a dead, retired store holds up splits (fixed)

**Found** by a model that tested growth and repairs.

**Showed.** One command retired a dead store and grew the cluster. The shard got three running replicas, but did not split until that store was removed. `rebalance --wait` did not end, and `fanout status` succeeded.

**Cause.** A shard does not split while a dropped holder has yet to acknowledge that. And the status's verdict left out the shards that were yet to be born.

**Fix.** The status fails until they are. The leader's log names the store, and says to start or remove it.

**What that left.** The split waited. The store may only be cut off, and answer for the child's sealed history, so the child's backfills would have to wait for it as the parent's do.

**What failed.** We had the child inherit the removal. The shard then split, but the child's backfills did not resume when the store came back: it acknowledges only for a shard that it has held.
A fix needs the parent's acknowledgement to reach the child, which may by then be on other stores.

**Cost.** `fanout status --wait` lasts until the splits are made.

**Test.** `terminal.TestAClusterIsNotWholeWhileAShardHasYetToSplit`.

**The rest, in 0.4.0.** The acknowledgement need not reach the child. A backfill to a child already waits for each ancestor's replicas, for another reason: one that has yet to split still answers for the child's series.
Those replicas refuse while they have a removal, and deletions ask every shard. So the guard was needless, and is deleted. Only a shard that hands series over after a restore asked the child alone, and it now asks the ancestors too.
`replica.TestAShardSplitsBesideADeadRetiredStore` has the store removed, restarted, and only cut off. The simulation's audit confirms a child's backfill by the same rule.
