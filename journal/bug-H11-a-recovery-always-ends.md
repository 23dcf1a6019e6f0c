# H11: a recovery always ends

**Showed.** `fanout recover` on a new store hung, and kept the shard down even after Ctrl-C.

**Cause.** A store outside the configuration never fetches, the deadline was renewed without progress, and the store did not notice that the command had gone.

**Fix.** It is refused there before any pledge. An attempt that copies nothing for 20 s is refused, and an interrupted command ends it.

**Test.** `replica.TestRecoverIsRefusedOnAStoreThatTheShardHasYetToReach`, `TestARecoveryThatGetsNowhereReleasesItsPeers`.
