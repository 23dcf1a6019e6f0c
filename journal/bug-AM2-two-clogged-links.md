# AM2: a query node waits for a clogged owner if its link to its own zone's store is clogged too

**Showed.** With both of those links held to 100 kbit/s for 18 s, 2 to 35 of its 80 panels timed out. Its links to the other two stores were clear, and its own reads and writes succeeded.
The second link of [AS1](essay-clogged-links.md#a-second-link-for-writes) makes no difference: in eight runs each, 2 to 30 timed out without it (20 in the mean), and 3 to 33 with it (17).

**Cause.** The link to the store in its zone decides whether it has room for an owner's work ([AR1](essay-clogged-links.md#a-full-network-looks-the-same)), although its reads have long gone round that store.

**Tried.** To let the other links decide while reads shun that store. If those outside the owner's zone did, a full network answered 60 panels in place of 64. If all had to be clear it answered as many as before,
but panels still timed out in two runs of five, and [AT1](essay-clogged-links.md#a-full-network-looks-the-same)'s test failed: a full network shows on just these two links too.

**Fix.** Only a read tells the two cases apart. A query that has waited 3 s for such an owner is computed here if any link to a store is clear, but only one at a time. If that takes 3 s too, none follows for 30 s.

**Cost.** Each such panel still waits 3 s. On a full network, a node reads about one panel twice in 30 s. Both were tried in a simulation only.

**Tests.** `query.TestAQueryDoesNotWaitForACloggedOwnerBesideACloggedStore`, `TestDetoursAreTakenInTurnAndRestAfterASlowOne`.
