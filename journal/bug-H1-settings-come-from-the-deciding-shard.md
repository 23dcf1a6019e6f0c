# H1: settings come only from the deciding shard

**Showed.** One store came back with a disk from before a rollback, or from another backup. Its retention became the cluster's, and 0 of 100 samples showed.

**Cause.** A store took the highest version from any disk, before the replica had joined, and polls spread it.

**Fix.** A store keeps no settings. Word of other ones makes each shard's leader ask the leader of shard 0, and commit the answer. If the shard has a version as high from another history, shard 0 first commits its own values under a higher one.
A query node takes them only from replicas of shard 0 that serve, and compares versions only within a history. A replica that does not serve moves no clock.

**Test.** `store.TestSettingsOfAnAbandonedHistoryNeverReturn`, `TestEveryShardFollowsTheDecidingOneBack`.

**Cost.** A change reaches the other shards only while shard 0 has a leader. A `fanout recover` of shard 0 that loses a change undoes it everywhere.
