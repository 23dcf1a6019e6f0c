# AV4: an owner with slow links refuses another node's panels (open)

**Showed.** With all that one query node received held to 300 kbit/s for 30 s, 18 of 3,506 queries got 429 on the other, in one run of two. The stores were nearly idle.

**Cause.** The first node's reads filled its queues while its links did not count as [clogged](bug-AV3-an-owner-with-clogged-links.md). The node that asks takes an owner's refusal for the stores'.

**Fix.** None was tried, for lack of time. To compute whatever an owner refuses would put the same work to the stores by a second door in every overload.
It might do so only while its own queues have long been empty, which the tests of overload would have to judge.

**Test.** `query.TestKnownAnOwnersFullQueueRefusesNobodyElseBesideIdleStores`.
