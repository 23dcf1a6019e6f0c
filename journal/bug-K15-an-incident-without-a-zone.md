# K15: at 150 million series, an incident without a zone misses its limits (open)

**Found by** the model that [measured the release](333-measure-the-release-on-full.md).

**Showed.** `day` had a p99 of 12.5 s, and 0.8% failed. Rules took 2.1 s, and senders were 21 s behind.

**Cause.** Two zones of those machines have too few cores for that mix. Rules and writes should keep their times all the same (P34). On one machine they fall behind only once a query node is sent more reads than it can refuse.

**Tried.** [853](853-what-holds-writes-up-under-a-flood-of-reads.md) has that trace, and two remedies that failed. [At full size](890-windows-at-full-size.md), with windows, `day` lost no query and left senders 14 s behind. But one query node whose host took half of its cores held reads for up to 20 s.

[910](910-take-turns-at-a-query-nodes-cores.md) mended that on one machine, but [not at full size](903-every-row-at-full-size.md). [1010](1010-give-a-query-node-spare-threads.md) and [1011](1011-take-shared-locks-off-a-reads-way.md) mend two more causes, and were measured only on one machine.

**Test.** `overload.TestKnownTheDayMixHoldsAtFullSizeWithoutAZone`. It needs `-full-load` and such a cluster, and has not been run on one.
