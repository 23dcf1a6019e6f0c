# MV2: backfills and deletions fail while a shard moves (open)

**Found by** a model that compared the promises with the reference. A developer then saw it in three resizes of three.

**How it shows.** While a shard splits or moves, a backfill or deletion gets 503, where P51 fails no request. Sending it again afterwards finishes it.

**Cause.** Both change sealed history, for which one replica may answer. So every store that has the shard, or should have it, must confirm. A store that is still copying cannot.

**Why it is open.** No fix was tried. A wait would cover only small shards. To leave the newcomer out, it must not answer before it has applied the entry that makes it a holder, and stores must confirm during a move, which 0.2.0's query nodes count on their not doing.

**Test.** `e2e.TestKnownNoBackfillFailsWhileStoresAreAdded`.
