# K61: a store whose reads hang unnoticed is hedged late (open)

**Found by** the model that built [hedging](essay-hedging.md#reads-that-hang).

**Showed.** If it answers pings, and no other store has a part of the job, a query waits 2 to 20 s for it.

**Cause.** Nothing tells it from a store that works. To hedge sooner would run every long job twice.

**Not tried.** Stores could report the progress of each job.

**Test.** `scatter.TestKnownAStoreWhoseReadsHangUnnoticedStallsNoQuery`, in which a light read takes 2.1 s.
