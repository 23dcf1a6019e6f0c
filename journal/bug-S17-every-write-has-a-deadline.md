# S17: every write has a deadline

**Showed.** A stranger's 14 connections never read their redirects, and held half of the pool for good.

**Cause.** Each handler had to set its own deadline for writing, and the mux's redirects had none.

**Fix.** A connection sets one for any write that has none. A stranger gets one short reply, within 5 s.

**Test.** `TestAStrangerKeepsNoConnection`, `TestHalfARequestOrAnUnreadReplyKeepsNobodyOut`.
