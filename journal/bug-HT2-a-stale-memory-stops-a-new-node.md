# HT2: a stale memory makes a new query node refuse a sound shard

**Showed.** A shard had moved, and one query node with the old topology used the revived group ([H21](bug-H21-go-by-the-shards-own-stores.md)). A new query node refused the shard's own stores: they had "gone on without writes".
A node that keeps its file after a loss was accepted does the same to it. Nodes that have heard the sound log go on serving.

**Open.** No fix is possible: a node that has seen a real loss also tells of a log that the stores lack, beside others that tell of the stores' own ([HT1](essay-query-node-memory.md#two-memories-that-disagree)).
It may be the only one, and may have an old topology, so neither numbers nor versions decide. Stop the stale node, and start the new one with an empty folder.

**Test.** `feed.TestKnownANewNodeServesBesideOneWithAStaleMemory`, expected to fail.
