# MV2: backfills and deletions fail while a shard moves (fixed)

**Found by** a model that compared the promises with the reference. A developer then saw it in three resizes of three.

**How it shows.** While a shard splits or moves, a backfill or deletion gets 503, where P51 fails no request. Sending it again afterwards finishes it.

**Cause.** Both change sealed history, for which one replica may answer. So every store that has the shard, or should have it, must confirm. A store that is still copying cannot.

**Fix.** The two steps that need every replica, the roll call and the last confirmation, are tried again, each time with the holders that the node then knows. Neither changes anything, and each try is a whole proof. A restore or recovery meanwhile ends the wait, since an index may then stand for another entry.
A deletion waits as in [MV3](bug-MV3-deletions-fail-while-a-zone-restarts.md). A backfill waits for 20 s, since Prometheus gives up after 30. It does not wait for a store that is simply down, nor while other backfills hold an eighth of the memory.

**What that left.** A shard whose copy takes longer than the wait. To leave the newcomer out, it must not answer before it has applied the entry that makes it a holder, and stores must confirm during a move, which 0.2.0's query nodes count on their not doing. That was not tried.

**Cost.** Beside a dead, retired store, a backfill gets its 503 only after 20 s.

**Tests.** `e2e.TestNoBackfillOrDeletionFailsWhileStoresAreAdded`.

**The rest, in 0.4.0.** The newcomer is left out, since 0.2.0 no longer runs beside this release. It serves only once it has applied the configuration that makes it a holder. A backfill from before that is so among what it has applied,
and the stores that confirm a later one name it. From cluster version 4, stores confirm during a move, and a query node needs only the holders that they name. What still waits does not grow with the shard: a split's pause, and the dropped store's lease.
A purge still waits for the move, since the newcomer may be copying unpurged files.

The simulation's audit now confirms by that rule too. Without the newcomer's new condition, it finds one that serves without a backfill (`TestBackfillsGoOnBesideANewcomerWhichThenDoesNotServeWithoutThem`). `e2e.TestBackfillsAndDeletionsDoNotWaitForAMove` has a move that never ends.
