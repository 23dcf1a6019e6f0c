# B4: a read that holds up writes is stopped

**Showed:** Twenty slow matchers with `timeout=1s` stopped all writes on small stores.

**Cause:** A scan's view keeps flushed heads in memory, the writer waits for that memory, and the scan could not be stopped.

**Fix:** Scans now stop ([B5](bug-B5-selections-stop-with-their-context.md)). That leaves a long timeout, so a writer that has waited a second also stops the scans that pin a flushed head. The query goes to another replica, or gets 429.

**Test:** `query/root`: `TestManySlowMatchesStopInEachPartOfTheIndex`; `samples`: `TestAReaderThatHoldsUpTheWriterIsStopped`.

**Cost:** A long query can get 429 on stores that are short of memory for new samples.
