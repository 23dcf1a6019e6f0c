# CY2: the search for a leader follows the holders

**Showed.** In the fault `init-again`, a write got 503 with "needs two of []", 5 s after the real disks were back.

**Cause.** The search read the shard's holders once, while all were refused, and then asked nobody until the write's deadline.

**Fix.** It reads them again every 100 ms.

**Test.** `ingest.TestAWriteFindsHoldersThatReturnWhileItWaits`.
