# AV4: an owner with slow links refuses another node's panels (mended in part)

**Showed.** With all that one query node received held to 300 kbit/s for 30 s, 18 of 3,506 queries got 429 on the other, in one run of two. The stores were nearly idle.

**Cause.** The first node's reads filled its queues while its links did not count as [clogged](essay-clogged-links.md#finding-a-clogged-link). The node that asks takes an owner's refusal for the stores'.

**Fix.** The node computes what an owner has refused only if that owner says that most of its links to the stores are slow, its own are [clear](essay-clogged-links.md#a-full-network-looks-the-same), and its own queues have not been long for 10 s.
Busy stores answer echoes at once, so an overload does not meet the first condition. Where it does, the work passes this node's own admission, and the first long queue there ends the rule.
Queries failed on the sound node in 2 runs of 13, against 4 of 5 without the rule: 4 got 429 in one, and in the other, on starved cores, 29 did and 12 timed out.

**What that left.** A refusal was passed on if the owner's queue had outlasted its slow links, if it came before the owner's word, or if this node's own echoes were late. Which of these those two runs met is not known.
To compute whatever an owner refuses would put the same work to the stores by a second door in every overload.

**Second fix.** A node whose own queues have held nothing up for a second takes any refused work, but that does not queue: it is refused again after 200 ms. So it gets only room that is free.

**What failed.** To do that for the heaviest class too. The owner then reads the same rows again for the next query, and `overload.TestAColdCacheFillsUnderTheFullLoad` failed in 2 runs of 31. Without that class it passed 52 of 52. So such a refusal is still passed on.

**Tests.** `query.TestAnOwnersRefusalIsPassedOnUnlessThisNodeHasRoom`, `TestAnOwnersFullQueueRefusesNobodyElseBesideIdleStores`. `admit.TestKnownTheHeaviestReadThatAnotherNodeHasRefusedTakesFreeRoom` is expected to fail.

**Cost.** The owner may have read a part of what it refused. A refusal can come 250 ms later.
