# AX3: a query node's own memory passed for busy stores

**Showed.** By reading: one fragment that found the query node's pool full made every panel stale for 2 s, and every timeout a 429 for 10 s.

**Cause.** `Queue.ShortOfMemory` marked the stores as pressed.

**Fix.** It only halves the windows, which spares either node's memory. If the queues then get long, they say so. Only the stores' memory is waited for (B17).

**Test.** `overload.TestARequestThatHasWaitedOutwaitsStoresWithoutMemory`.
