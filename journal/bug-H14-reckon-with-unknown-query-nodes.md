# H14: a query node reckons with one that only the stores know

**Showed.** A query node that was cut off with a store contradicted a seal that a node outside its topology had reported.
**Cause.** With no leader in reach, it bounds the seal by asking all query nodes, and took its own topology for all of them.
**Fix.** A report names the nodes that poll the store. For 35 s after hearing of a stranger, a node does not use that bound. Since [A7](bug-A7-a-lone-replica-answers-for-30-s.md), a cut-off replica
also stops answering for unsealed windows after 30 s, which ends the script's case.
**Test.** `feed.TestALoneReplicaReckonsWithAQueryNodeThatOnlyItsStoreKnows`.
**Cost.** Beside such a stranger, a last replica refuses a range across the seal.

**A new node beyond the cut** has never reached that store. So each poll says which query nodes its sender reckons with, and the seal that it has learned, and stores keep that for 35 s.
A node that misses any store learns no seal past that of one that did not know it. A mere restart holds nothing back, since the others knew its name.
**Test.** `feed.TestANewNodeHoldsItsSealBackForOneThatHasNotHeardOfIt`, `TestANodeTellsTheStoresWhomItReckonsWith`.
**Cost.** The poll and the report change. If a node is added within 35 s of losing a query node, and a store is down, its seal stands still for the rest of that time.

**What stays** (`feed.TestKnownANewNodeCanBeContradictedAfterACutInTwoStages`). The stores must remember the old node for as long as its last replica answers. They do not if it lost them over 5 s before that
replica did, or if they all restart. Remembering it for ever would stop the seal of every node that is added while a zone is down (P20).
