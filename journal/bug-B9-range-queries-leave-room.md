# B9: range queries leave room for instant ones

**Showed.** Beside 200 hostile connections `count(up)` got 429. `TestBounded/hostile` failed so now and then.

**Cause.** Nothing bounded the number of pipelined range queries, and each began as a small account, which could take the pool's last byte. B7 and B8 narrowed the margin.

**Fix.** Range queries and look-ups leave the last sixteenth of the pool, however small they are. So does the work that a peer asks for on their behalf.

**Test.** `TestSmallReadsLeaveRoomForHigherClasses`, `TestBounded/unfinished_forms`.

**Cost.** Small range queries are refused when the pool is 15/16 full.
