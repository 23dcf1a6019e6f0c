# SM4: the purge misses the snapshots of a failed backup

**Found by** a model that reviewed where features meet.

**How it showed.** After a failed backup, a deletion and a purge, the label was in `raft/transit` on all three stores.

**Cause.** `Purging` knew only the samples and the log.

**Fix.** Each offer notes how far its shard was purged. One from before that, and any download, count as purging. While `clean_tombstones` waits, such an offer ends once it has gone unread for 10 s. A folder of damaged samples needs no rule: its replica does not serve, so the purge gets 503 until the folder is gone.

**Cost.** `clean_tombstones` waits for a running backup of the shard. A backup that pauses for 10 s meanwhile loses its snapshot, and goes on to the next store.

**Tests.** `TestAPurgeLeavesNoLabelAfterAnyTwoOperations`.
