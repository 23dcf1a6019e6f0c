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

**A cut in two stages.** The old node lost two stores long before its own store did, so they had forgotten it. They now keep its last poll while they run. A node goes by an old one only in its first 35 s,
if some store has never answered it, and its topology lists the sender. **Test.** `feed.TestANewNodeIsNotContradictedAfterACutInTwoStages`.
**Cost.** A flag in the poll. A node that starts while a store is down, beside a listed query node that died before it was added, reports that one's last seal for 35 s.

**What stays** (`feed.TestKnownANewNodeCanBeContradictedIfNoStoreRemembersTheOld`). The other stores have all restarted since they heard the old node, or the new node has been kept from the old one's store since before that store was cut off.
The first looks like a restart beside a dead zone, where the seal must move (P20). Holding the seal for the second would stop it for as long as a zone is down.
