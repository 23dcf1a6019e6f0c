# AM1: on a full network, late polls kept changing the leader

**Showed.** In [AS1](bug-AS1-receipts-wait-behind-reads.md)'s case, with writes on a link of their own: 13 changes of leader in 27 s, and a tenth of the writes got 503, for a log "that is not known to continue".

**Cause.** A poll's reply waited for seconds behind the replies to reads, and the next poll for that. A store that is not polled for 2.5 s takes itself for unreached, and hands over. The next leader's receipts count only once a report has shown its era, which was as late.

**Fix.** A poll that a store has not answered in 0.4 s, though it is not silent, is sent again on the link of writes, and the first reply counts. If that is the second, reads ask that store last for 3 s. The lease still runs from the first.
To send all polls there was tried. It needs a ping more for each, and hides a clogged link from the echoes.

**Test.** `feed.TestAPollDoesNotWaitBehindRepliesToReads`.

**Cost.** A store that is slow to answer gets up to twice the polls.
Leases now outlast a full network, so a read there waits for its replies, or for its timeout. It used to get 503 after 10 s. With 1 Mbit/s for a query node, 13 to 32 of 40 small reads took over 30 s in five runs (24 in the mean). Before, 0 to 33 failed or took as long (20).
