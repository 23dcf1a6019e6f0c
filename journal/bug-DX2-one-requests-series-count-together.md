# DX2: one request's new series counted together, whatever their times

**Found by** a model that tried to break the fix of [TN4](bug-TN4-a-late-sample-refuses-series-under-the-limit.md).

**Showed.** In five ways, a request with new series of different times got 400 with at most 611 of 1,000 active.

**Cause.** A node had only two counts for a tenant, one for the present and one for late series, and each grant raised both.

**Fix.** One count covers the request's whole time. Where it leaves no room, each half is counted, down to a second. A grant raises only the counts that would have its series, and one behind the seal raises none.
A late series still needs room now, beside those of its request that are as late, since a backlog's series go on together.

**What failed.** At first a search that had taken 48 counts refused by the longer spans that it had. A property test found a refusal with 7 of 8 active.

**Open.** After 96 counts, only the ends of each span of five minutes are counted, so late series can pass the limit at a shorter peak. That takes a tenant whose series churn just under its limit, and one request with new series from all over that time.
Removing the bound was tried. It finds the peak, but the test's request of 24 series then takes 2,048 counts in a row, each a strong read of every shard. At over 4 ms a count that outlasts the write's 8 s, at every resend. Of the two errors, this one loses no sample.

**Cost.** With room, a request takes at most one count. At the limit a timely one takes two, a late one about 15, and one such as that 220.

**Tests.** `tenancy.TestSeriesThatAreNeverActiveTogetherTakeNoRoomFromEachOther`, `TestALimitOnSeriesIsExactAtEveryMoment`, and `TestKnownASearchOfManyCountsFindsAShortPeak`, which is expected to fail.

What is left is **no bug** ([733](733-check-the-verdicts-on-open-bugs.md)), so no test is expected to fail for it any more.
