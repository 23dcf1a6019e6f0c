# AR1: a query node in a zone with a slow uplink waited for owners in other zones

**Showed.** With a query node's links to both other zones clogged, its panels waited until their timeout, although its own zone's stores could answer. Before the mend of [AT1](bug-AT1-all-links-clogged.md) they took 1.2 s.

**Cause.** That mend took the slow link to the third zone's store for a sign that the node's own network was full, so it did not go round the owner.

**Fix.** Reads keep to the node's zone, so the link to the store there decides (`query.hasClearLinks`). In AT1's case, 87 to 90 panels were answered at 1 MB/s in three runs, against 79 to 89 without this fix and 69 to 71 without AT1's.
In one run at 3 MB/s it was 250, against 275 and 247, and 223 writes against 262 and 131.

**Test.** `query.TestAQueryDoesNotWaitForAnOwnerWhoseLinksAreClogged`, "to all other zones".

**Cost.** A node whose network is full of replies from other zones alone may still repeat an owner's work.
