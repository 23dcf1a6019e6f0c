# K15: at 150 million series, an incident without a zone misses its limits (open)

**Found by** the model that [measured the release](333-measure-the-release-on-full.md).

**Showed.** `day` had a p99 of 12.5 s, and 0.8% failed. Rules took 2.1 s, and senders were 21 s behind.

**Cause.** Two zones of those machines have too few cores for that mix. Rules and writes should keep their times all the same (P34). On one machine they fall behind only once a query node is sent more reads than it can refuse.

**Tried.** [853](853-what-holds-writes-up-under-a-flood-of-reads.md) has that trace, and two remedies that failed. Whether it is also the cause at full size needs those machines.

**Test.** `overload.TestKnownTheDayMixHoldsAtFullSizeWithoutAZone`. It needs `-full-load` and such a cluster, and has not been run on one.
