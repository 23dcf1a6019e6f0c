# H14: a query node reckons with one that only the stores know

**Showed.** A query node that was cut off with a store contradicted a seal that a node outside its topology had reported.
**Cause.** With no leader in reach, it bounds the seal by asking all query nodes, and took its own topology for all of them.
**Fix.** A report names the nodes that poll the store. For 35 s after hearing of a stranger, a node does not use that bound. Since [A7](bug-A7-a-lone-replica-answers-for-30-s.md), a cut-off replica
also stops answering for unsealed windows after 30 s, which ends the script's case.
**Test.** `feed.TestALoneReplicaReckonsWithAQueryNodeThatOnlyItsStoreKnows`.
**Cost.** Beside such a stranger, a last replica refuses a range across the seal.

**What stays** (`feed.TestKnownAQueryNodeThatStartsBeyondACutCanBeContradicted`). If the new node has never reached the cut-off store, the old one can still contradict it in the first 30 s of the cut, about
samples that were written within 30 s of being sealed. The new node could hold its seal back until all zones or all query nodes know it. But it cannot tell a first start from a restart on an empty folder,
so a restart beside a dead zone would break P20. A list of query nodes in the settings would tell; there was no time for it.
