# MV3: deletions fail while a zone restarts (partly open)

**Found by** a model that compared promise L2 with the manual.

**How it showed.** A deletion got 503 at once while any store was down. L2 lets an upgrade fail only backfills.

**Cause.** A deletion needs all three replicas, and asked for them once.

**Fix.** It waits for them for three quarters of `--query-timeout`, which is 90 s by default, and for their last confirmation until the end. It stops when its client leaves. Only the calls that change nothing are repeated, so a series that is written again is not deleted twice.

**Still open.** A zone that stays away for longer, and a deletion at a query node of 0.2.0. No fix keeps the other promises. To the others, a zone that restarts looks like one that is cut off with a query node. There one replica answers for sealed history, so after a 204 it would show the series.

**Two doubts** were only read, and need no change. Each call to a leader is repeated for 12 s, which outlasts an election; after that the client gets 503.
A series that is first written during the wait is deleted too. Its write overlaps the request, which has not been answered, so either order is right.

**Cost.** Beside a dead store, a deletion gets its 503 only after 90 s.

**Tests.** `e2e.TestADeletionWaitsForAZoneThatRestarts`, and for what is open `TestKnownADeletionOutlastsAnyRestart`.

**Looked at again** with [MV2](bug-MV2-backfills-fail-while-a-shard-moves.md)'s fix, which leaves out a store that provably cannot answer. A store that stops cleanly could give such a proof: it would have the shard commit that it is no holder, and be added again when it returns.
That was not built. Each restart would cost two changes of every shard's configuration, and a store that is killed or cut off, as in the test, proves nothing.
