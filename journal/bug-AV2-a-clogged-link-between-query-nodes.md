# AV2: a very slow link between two query nodes failed queries

**Showed.** With 50 kbit/s from one query node to the other, the other's panels timed out after 10 s, although it reached every store.

**Cause.** It waited for a query's owner, or for a helper, as long as any byte came.

**Fix.** It does the work itself while that link is [clogged](bug-AV1-a-clogged-link-held-writes.md). The slowest answer took 1.6 s.

**Test.** `query.TestAQueryDoesNotWaitForAnOwnerWhoseLinksAreClogged`.

**Cost.** The stores may then compute those steps twice. So a node does this only while its own links are clear ([AT1](bug-AT1-all-links-clogged.md)).
