# BX2: a write that waits for its body takes no reused arrays

**Showed.** By reading: a write that stalled before its first byte could hold 8 MiB that nothing had reserved. Also, a gzip stream that was cut short got 503 for ever.

**Cause.** A write took its buffers and lists from those of earlier requests before it read. And gzip's errors were taken for the connection's.

**Fix.** They are taken once the body has arrived. Only the connection's errors ask for a resend.

**Test.** `TestAStalledWriteHoldsNoReusedArrays`, `TestBrokenGzipIsRefusedForGood`.

**Cost.** A body over 64 KiB is read into new arrays.
