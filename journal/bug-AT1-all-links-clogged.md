# AT1: when every query node's network is full, they repeat each other's work

**Showed.** Two query nodes each received at most 1 MB/s, while 24 clients asked for panels of 50,000 points. In 25 s, 67 to 69 were answered and 41 to 75 small writes taken, with one to four 503s in each of three runs.
Without the mends of [AV2](bug-AV2-a-clogged-link-between-query-nodes.md) and [AV3](bug-AV3-an-owner-with-clogged-links.md), 86 to 93 were answered and 180 to 234 writes taken, with no 503 in five runs.
At 3 MB/s and 60 clients it was 236 panels against 273, and 95 writes against 231.

**Cause.** A link that is full counts as clogged, like one that is broken. The node that asked then reads the steps itself, over links that are no better, while the owner's read goes on. Receipts wait behind those replies.

**Fix.** Only the node that asks decides (`query.worthWaitingFor`). An owner no longer hands work back: its reply to an echo tells how its links to the stores are.
The node goes round it only while its own links to the stores are *clear*: no echo on them has taken 250 ms in the last 3 s. The store in its own zone decides ([AR1](bug-AR1-a-zone-with-a-slow-uplink.md)). If there is none or it is silent, those outside the owner's zone do.
In six runs 78 to 91 panels were answered and 128 to 240 writes taken, with one 503 in all. Beside them, with nothing ever counted as clogged, it was 88 to 92 and 180 to 211, with three 503s in five runs: those are [AS1](bug-AS1-receipts-wait-behind-reads.md).

At 3 MB/s it was 244 to 296 panels and 189 to 276 writes in five runs, against 266 to 276 and 190 to 230 in three.

A first rule asked only that most of the links be clear, and answered 74 to 80. Reads keep to one zone, so a full network often shows on one link alone.

**Test.** `query.TestANodeWhoseLinksAreNoBetterDoesNotRepeatAnOwnersWork`.

**Cost.** A node that has no reads of its own under way finds its links clear, and so may still repeat what it was waiting for at that moment.
One that is starved of cores, or 250 ms away from its zone's store, waits for a clogged owner as it did before AV2. A node that waits for another sends up to 30 more empty calls a second. An echo's reply may have a byte.
