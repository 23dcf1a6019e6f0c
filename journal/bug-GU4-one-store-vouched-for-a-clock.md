# GU4: after a jump of the clock, the first store to answer decided whether it was right

**Showed.** By reading CV3, and in a test of the feed. A query node and a store share a machine, whose clock is set back. That store is the nearest, so it answers the next poll first.
Until others had answered, reads got 200, with old samples as the newest.

**Cause.** The median was taken over the stores that had been heard since the jump, however few.

**Fix.** Reads wait until every store that is under lease has been heard since.

**Test.** `feed.TestOneStoreDoesNotVouchForAClockThatHasJumped`.

**Cost.** After a jump, reads wait for up to 1.6 s if a store has just fallen silent.
