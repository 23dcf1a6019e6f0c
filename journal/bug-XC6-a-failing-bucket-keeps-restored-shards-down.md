# XC6: a failing bucket keeps restored shards down

**Found by** a model that tested cold days.

**How it showed.** With windows, restored shards had cold series to hand over. While the bucket was away, all queries and writes of new series got 503, and every message blamed other shards' leaders.

**Cause.** A shard that has gone back hands over all samples of a series that has begun elsewhere before it serves, and reads the cold ones from the bucket.

**Partly fixed.** The shard's leader now names the bucket, in `fanout status` and `/-/ready`.

**Open.** The shard still waits. To serve earlier it would have to hide those series from reads and refuse their writes, while their other home refused reads of their cold days. That was not tried. To hand over only the local days would lose the rest.

**Test.** `store.TestKnownARestoredShardServesWhileTheBucketFails`, which is expected to fail.
