# K61: a store whose reads hang unnoticed is hedged late (mended in part)

**Found by** the model that built [hedging](essay-hedging.md#reads-that-hang).

**Showed.** If it answers pings, and no other store has a part of the job, a query waits 2 to 20 s for it.

**Cause.** Nothing tells it from a store that works. To hedge sooner would run every long job twice.

**Fix.** While a class's jobs have lately taken under 25 ms, there is no overload to feed, so its jobs are hedged in a quarter of the time: after 0.5 s, or 1.25 s for a refresh.
An earlier hedge is likelier to find the other replicas a moment behind. Those are now asked again, as they were only beside a store that said it was stuck. Before, such a query waited for as long as the read hung.

**Open.** The two heaviest classes still wait 5 and 20 s. Their jobs take seconds on sound stores too.

**Cost.** The first jobs of an overload may run twice, within the same credit as before.

**Tests.** `scatter.TestAStoreWhoseReadsHangUnnoticedStallsNoShortQuery`, `TestStoresThatHaveRefusedAreAskedAgainBesideOneThatHangsUnnoticed`. `TestKnownAStoreWhoseReadsHangUnnoticedStallsNoLongQuery` is expected to fail.
