# H19: what two old disks lack is noticed by whoever remembers it

**Showed.** Two stores came back with old disks, beside one that had lagged. A strong read lacked 50 of 60 writes, `fanout status` succeeded, and the latest disk, once found, never became ready.

**Cause.** No store had a trace of the writes, and the query node's memory was not used.

**Fix.** A query node refuses a shard whose log has gone back within one history, for reads and writes. It saves each shard's history and timeline every second, in the file `histories`, since the power cut that brings old disks restarts it too. A replica whose committed entries a better log or a snapshot lacks sets its data aside.
A shard whose replicas have all stopped skips up to 255 terms at random, so that the two logs do not pass for one.

**Test.** `store.TestAQueryNodeRefusesAShardThatHasLostWrites`, `TestAQueryNodeThatWasDownFollowsWhatAnOperatorHasDone`, `feed.TestARestartedNodeHoldsReplicasToWhatItHadHeard`, `replica.TestTheLatestDiskIsSetAsideIfTheShardWentOnWithoutIt`, `shard.TestASnapshotDoesNotReplaceEntriesThatItLacks`.

**Cost.** After old copies of all stores' folders are put back on purpose, each query node must be started without that file; so must those of `fanout up`. One small `fsync` a second on a query node.

**A node that starts** asks the other query nodes, and takes over any memory that continues its own. So does one that was away ([HV1](essay-query-node-memory.md#asking-the-other-query-nodes)).
**Test.** `feed.TestANewNodeRefusesWhatAnotherRemembersToBeLost`, `TestANodeTakesOverOnlyALaterMemory`, `TestANodeServesThoughAnotherNeverTellsWhatItRemembers`.
**Cost.** A start takes up to 1.6 s longer beside a silent query node. To accept a loss, all query nodes must be stopped at once. A new call, and so a new wire version.

**Beside a store that lags,** the file stood still for as long as the node reached only that store and one that kept up. One store's word counted only if the others were silent.
It now also counts once no two stores have moved the file for 5 s, if the file has that history already, and no store in reach shows another log. As before, the store's log must have gone on from there, so one false report is never saved.
**Test.** `feed.TestTheFileHasWritesThatOnlyOneStoreInReachHas`, which was expected to fail.

**What stays.** A query node that reaches no other that remembers, and is new, has lost its folder, was killed before it had saved those writes, or starts after over 32 more changes of leader ([HZ2](essay-query-node-memory.md#going-back)), has nothing to compare. Every disk and message is then as in a healthy run, so no fix is possible. `TestKnownTwoOldDisksLoseNothing` shows it.
Seeds 8000008 and 8000062 of `TestOperatorsLoseNothing` reach it too. The test means to put back no outdated folder, but overlooks one from before a recovery that kept all of its log. To rule those out would drop cases that must work, so it is unchanged.

This argument overlooked the marks in the stores' memory. Since [731](731-hold-a-poll-to-the-marks.md), it holds only if both machines have rebooted, and the test is `TestKnownTwoOldDisksOnRebootedMachinesLoseNothing`.
