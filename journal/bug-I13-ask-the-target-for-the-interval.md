# I13: an outage passed for the scrape interval

**Showed.** A sample 8 minutes from any other was dropped.

**Cause.** One sender's first step counted as the interval. [113](113-trust-an-interval-only-between-senders-that-keep-to-it.md) mended that, but for equal outages of both senders.

**Fix.** If the target's other series in the shard show a shorter interval, a series' own counts only once both senders have made that step three times running. A new series starts with its target's interval, and a new target with its job's.

**Test.** `shard.TestStepsAreOutagesIfTheTargetIsScrapedMoreOften`, `TestANewSeriesHasItsTargetsInterval`.

**Cost.** A series that is really scraped less often than the rest of its target may show both senders for its first three scrapes. IX1 is what is left.
