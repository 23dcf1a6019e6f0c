# BM3: a store's light reads gave way to the slices that had overrun

**Showed.** During the look-ups of `series-burst`, under the race detector, reads of a millisecond waited up to 0.8 s in a store's queue, which ended one every 20 to 40 ms.

**Cause.** A worker gives way to other goroutines after each millisecond. A slice that has overrun never does, and a look-up of a whole shard is one slice.
So the one worker that is kept from bulk reads had 1 ms for every 10 ms of each of those.

**Fix.** While any slice has overrun, a worker whose next read is not bulk goes on until the runtime preempts it, as they do.

**Test.** `sched.TestLightReadsDoNotGiveWayToSlicesThatOverrun`.

**Cost.** Meanwhile, a store's other goroutines can wait for one more turn of 10 ms.
