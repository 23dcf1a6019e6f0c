# IX1: a lone sample of a sparse HA series is dropped

**Showed.** 0.5% of random sparse series without stale markers lose a sample that has no neighbour (`TestTheRuleDropsOnlyDuplicates`, 298 of 60,134).

**Cause.** Both senders' first steps are outages of one length, which pass for the interval.

**Open.** It is mended where the target has a steady series in the shard (I13), or else its job has, or its group has and the steps are over five minutes (`TestStepsAreOutagesIfTheJobIsScrapedMoreOften`, `TestStepsAreOutagesIfTheGroupIsScrapedMoreOften`). Without one no fix is possible: samples of A at 0 and 600 s and of B at 300 and 900 s are
also a healthy pair at ten minutes, of which only one sender may be kept. Waiting for more steps moves the case, and doubles the start of every healthy series:
[113](113-trust-an-interval-only-between-senders-that-keep-to-it.md) measured that. Prometheus and vmagent send markers, which show the true interval.
Another job's interval only shortens a reach, since jobs often differ in it. A series without an `instance`, or a rule's, borrows none: its steps say nothing of scrapes.

**Tried,** with `TestTheRuleDropsOnlyDuplicates` and `TestEverySeriesKeepsThePromise`. Each takes samples from one promise to break the other half of it, that a series has one sender at a time:

| A long interval is trusted | Sparse series that lose a sample, of 10,106 | Healthy stories that take too many turns |
| --- | --- | --- |
| once both senders have made that step, with no exception for three | 13 | 4 |
| and the sender has made it twice running | 3 | 27 |
| once both have made it three times running | 0 | 49 |

**Cost.** A new target that is scraped less often than the rest of its job, and less than once a minute, may show both senders for three scrapes. So may a job that is new to a shard, and scraped less often than every five minutes ([IN2](bug-IN2-a-quick-job-unsettled-a-slow-one.md)): before, that was one scrape.

**Test.** `shard.TestKnownLoneSamplesOfBothSendersAreKept`, expected to fail.
