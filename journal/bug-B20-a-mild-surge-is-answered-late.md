# B20: a mild surge is answered late (open)

**Showed.** Goodput was 59 to 87% of the best, and up to 11% of the refusals were late. It is far worse in the simulation, with queries of 3 s and six query nodes: 5 to 20% of the capacity went into answers within 10 s, and up to half of the refusals were late.

**Cause.** Each query node lets a few queries wait whatever they cost, so that a burst passes, and knows nothing of the others' queues. The stores stay busy, but answer late.

**Tried.** A slow lane now remembers a refusal for up to 8 s, and not 5, so that a lull does not renew that allowance. That took the simulated surge of 1 s queries from about 90% to 94%. The heaviest queue now also goes by how long its last two groups took, since its rate cannot fall below one in 10 s. In eight simulated surges of queries of 1 to 5 s, late refusals fell from 372 of 877 to 70 of 640 (`admit.TestTheHeaviestAreRefusedInTimeByHowLongTheLastTook`). Most answers still come after 10 s. For that, query nodes would have to share their estimates.

**Test.** `overload.TestKnownAMildSurgeLeavesGoodputAtTheCapacity`.
