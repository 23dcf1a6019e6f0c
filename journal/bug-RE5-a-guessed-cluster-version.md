# RE5: A query node with an empty folder took writes under a guessed cluster version

- **Found by** a model that checked a record of requests.
- **How it showed.** A sender with both pairs of HA labels lost the scrapes that such a node took before it had heard from a store. On a full disk it lost all that went through the node.
- **Cause.** The node began at the oldest version, which has another name for that sender, so the sender passed for its own standby. A rise that could not be recorded did not take effect.
- **Fix.** Unless the folder has the build's newest version, a write waits until a store has told the cluster's, and gets 503 after 8 s. A query node goes by a version that it cannot record.
- **Rejected.** Waiting for readiness would stop all writes to a new node while one shard is lost.
- **Cost.** Below the newest version, each write takes two more locks. That was not measured. The word of any store counts, so one that has yet to hear of `--finish` can still tell the version before.
- **Tests.** `TestANodeWithAnEmptyFolderNamesASenderAsTheOthersDo` in `test/e2e`, and `TestAVersionThatCannotBeRecordedIsInForce` in `internal/query`.
