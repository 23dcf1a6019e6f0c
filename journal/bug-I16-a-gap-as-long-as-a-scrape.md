# I16: a slow scrape looked like a counter reset

**Showed.** One scrape of 8 s made a rate of 10 read 181,181.

**Cause.** Its sample filled a hole 6 s before the standby's, which had read the counter earlier. The gap was 5 s.

**Fix.** The gap is 10 s, or just under the interval if that is less, and 5 s at the least. Where the hole is no longer than a takeover it is a whole interval, which covers any timeout. The rule can so change its mind about a stored sample, so one that is beside its sender's tenure is looked up before it gets 202.

**Test.** `shard.TestASlowScrapeFillsNoHole`, `TestAStoredSampleIsNeverReportedAsDropped`, and no counter may fall in `shard.TestAGroupReadsAsItsBestSender`.

**Cost.** A backlog fills one sample less at the end of a hole. Taking a series back leaves 10 s, so a scrape that takes longer just then can still show as a reset.
