# DV4: another shard's folder is set aside

**Showed.** The folders of two shards were exchanged on a stopped store. The replica that got the busier shard's files said "catching up with the leader" for as long as the run lasted, and backfills got 503.
No answer was wrong. By reading, `fanout recover` on that store would have taken those files for the shard.

**Cause.** Nothing in a folder said which shard it was of. The stamp of the next entry shows the mistake, but only once the log has reached the checkpoint's index.

**Fix.** A checkpoint names its shard. A start sets aside a folder that names another, and the replica is copied from a peer.

**Test.** `TestAnotherShardsFolderIsSetAside`.

**Cost.** The format of a checkpoint's `meta` has a new version.
