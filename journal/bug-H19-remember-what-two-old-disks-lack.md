# H19: what two old disks lack is noticed by whoever remembers it

**Showed.** Two stores came back with old disks, beside one that had lagged. A strong read lacked 50 of 60 writes, `fanout status` succeeded, and the latest disk, once found, never became ready.

**Cause.** No store had a trace of the writes, and the query node's memory was not used.

**Fix.** A query node refuses a shard whose log has gone back within one history, for reads and writes, until it is restarted. A replica whose committed entries a better log or a snapshot lacks sets its data aside.
A shard whose replicas have all stopped skips up to 255 terms at random, so that the two logs do not pass for one.

**Test.** `store.TestAQueryNodeRefusesAShardThatHasLostWrites`, `replica.TestTheLatestDiskIsSetAsideIfTheShardWentOnWithoutIt`, `shard.TestASnapshotDoesNotReplaceEntriesThatItLacks`.

**Cost.** After old copies of all stores' folders are put back on purpose, the query nodes must be restarted.

**What stays.** With no running node that remembers, every disk and message is as in a healthy earlier run, so no fix is possible. `TestKnownTwoOldDisksLoseNothing` shows it.
