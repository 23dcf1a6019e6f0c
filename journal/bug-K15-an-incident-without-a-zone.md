# K15: at 150 million series, an incident without a zone misses its limits (open)

**Found by** the model that [measured the release](333-measure-the-release-on-full.md).

**Showed.** `day` had a p99 of 12.5 s, and 0.8% failed. Rules took 2.1 s, and senders were 21 s behind.

**Cause.** Two zones of those machines have too few cores for that mix. Rules and writes should keep their times all the same (P34). Why they did not was not traced.

**Not tried.** The reads need faster queries, and the rest needs those machines to be seen.

**Test.** `overload.TestKnownTheDayMixHoldsAtFullSizeWithoutAZone`. It needs `-full-load` and such a cluster, and has not been run on one.
