# AT1: when every query node's network is full, they repeat each other's work (open)

**Showed.** Two query nodes each received at most 1 MB/s, while 24 clients asked for panels of 50,000 points. In 25 s, 67 to 69 were answered and 41 to 75 small writes taken, with one to four 503s in each of three runs.
Without the mends of [AV2](bug-AV2-a-clogged-link-between-query-nodes.md) and [AV3](bug-AV3-an-owner-with-clogged-links.md), 86 to 93 were answered and 180 to 234 writes taken, with no 503 in five runs.
At 3 MB/s and 60 clients it was 236 panels against 273, and 95 writes against 231.

**Cause.** A link that is full counts as clogged, like one that is broken. The node that asked then reads the steps itself, over links that are no better, while the owner's read goes on. Receipts wait behind those replies.

**Fix.** Either mend was taken out alone, and some of the harm stayed. To take out both would bring back AV2 and AV3, where one bad link fails hundreds of queries on a sound node.
The node that asks should go round an owner only while its own links to the stores are clear, and tell the owner so. There was no time to try that.

**Test.** `query.TestKnownANodeWhoseLinksAreNoBetterDoesNotRepeatAnOwnersWork`.
