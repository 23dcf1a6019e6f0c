# DX2: one request's new series count together, whatever their times (mended in part)

**Found by** a model that tried to break the fix of [TN4](bug-TN4-a-late-sample-refuses-series-under-the-limit.md).

**Showed.** In five ways, a request with new series of different times got 400 with at most 611 of 1,000 active.

**Cause.** A node has only two counts for a tenant, one for the present and one for late series, and each grant raised both.

**Fix.** Timely series are granted first, and use no room of a time long past. So late series no longer get timely ones of their request refused.

**Open.** All late series of a request still share one room, and use up the present's too. A sample that is under a minute late has series counted that went idle within that minute.
The cure is a count and its grants for each window of time, which was not tried.

**Tests.** `e2e.TestSeriesCountAgainstALimitOnlyWhileTheyLiveTogether`, and `TestKnownLateSeriesOfOneRequestCountOnlyWhileTheyLiveTogether`, which is expected to fail.
