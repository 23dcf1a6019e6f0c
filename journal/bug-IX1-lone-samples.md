# IX1: a lone sample of a sparse HA series is dropped

**Showed.** 0.5% of random sparse series without stale markers lose a sample that has no neighbour (`TestTheRuleDropsOnlyDuplicates`, 298 of 60,134).

**Cause.** Both senders' first steps are outages of one length, which pass for the interval.

**Open.** It is mended where the target has a steady series in the shard (I13). Without one no fix is possible: samples of A at 0 and 600 s and of B at 300 and 900 s are
also a healthy pair at ten minutes, of which only one sender may be kept. Waiting for more steps moves the case, and doubles the start of every healthy series:
[113](113-trust-an-interval-only-between-senders-that-keep-to-it.md) measured that. Prometheus and vmagent send markers, which show the true interval.

**Test.** `shard.TestKnownLoneSamplesOfBothSendersAreKept`, expected to fail.
