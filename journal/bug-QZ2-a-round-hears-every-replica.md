# QZ2: a round of catching up must hear every replica in its first poll

**Showed.** In a test on fake stores, a round succeeded although one replica had a write that the others lacked.
**Cause.** The writes to wait for come from the first poll, but whether all replicas were fit was asked only after the last. One that failed the first, or did not serve then, could be back by the end.
**Fix.** It is asked after each poll.
**Test.** `feed.TestNoRoundCatchesUpWithoutHearingEveryReplica`.
