# A2: writes went to a leader whose disk hung

**Showed.** Another led within 2 s, but 60 of 60 writes through the query node in the old leader's zone got 503, and so did settings.

**Cause.** `Status` gave what the event loop had last published, however long ago.

**Fix.** Once the loop has not turned for 2 s, the replica says that it does not lead, and why. So every caller is mended, and the store is not ready.

**Test.** `replica.TestAStoreWhoseLoopHangsDoesNotSayThatItLeads`, `e2e.TestALeaderWhoseDiskHangsFailsNoRequest`.
