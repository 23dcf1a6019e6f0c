# CY1: a receipt counts only on the log that the query node goes by

**Showed.** In the fault `init-again`, seed 6100: eight writes that were in flight while three stores began afresh got 204, and were gone once the real disks were back. Old disks did the same.

**Cause.** A receipt was believed unless the feed had contradicted its history. The search for a leader can be ahead of the feed, three stores that agree contradict nobody, and old disks keep their history.

**Fix.** A receipt names the era of its entry, and counts only once the feed has accepted that era as continuing the shard's log. Writes now rest on the same judgement as reads.

**Test.** `ingest.TestAShardThatHasLostWritesAcknowledgesNoMore`.

**Cost.** The first write after a change of leader waits for one poll, which it asks for at once. A receipt is 8 bytes longer.
