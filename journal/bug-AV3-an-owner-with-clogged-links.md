# AV3: a query node with bad links to the stores failed the others' queries

**Showed.** One query node got 100 kbit/s from the stores for 30 s, or lost 30% of those packets. On the other, whose links were sound, 173 and 123 queries timed out or got 429.

**Cause.** The first still answered pings, and so stayed the owner of half of all panels.

**Fix.** While another node waits for it, a query node sends [echoes](bug-AV1-a-clogged-link-held-writes.md) to the three stores of the first shard. If two of those links are clogged, it says so in its reply to that node's echoes, and that node does the work itself.
No query failed on the other node then. [AV4](bug-AV4-an-owner-refuses-for-its-own-links.md) is what stays.

**Test.** `query.TestAQueryDoesNotWaitForAnOwnerWhoseLinksAreClogged`.

**Cost.** The stores may then compute those steps twice. So a node does this only while its own links are clear ([AT1](bug-AT1-all-links-clogged.md)).
