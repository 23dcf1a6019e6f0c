# K35: replicas did not notice if they differed in samples' values

**Found** by a model that read [132](132-report-replicas-that-disagree.md).

**Showed.** A replica that read another value or time from an entry counted no disagreement.

**Cause.** The running hash had refusals, ids and HA verdicts, but no samples.

**Fix.** Under cluster version 3 it also has each record's series, time and value, the HA takeovers, and the spans in which a ruling drops a series.

**What stays.** A replica that differs goes on serving, for the reason in 132. The hash is taken before a sample is compressed, so it would miss a faulty encoder.

**Cost.** Three multiplications for each float, and an xxHash of each histogram. It was not timed.

**Test.** `shard.TestAReplicaNoticesThatItHasStoredAnotherSample`. No test makes takeovers or spans differ.
