# H16: a fork acknowledges nothing

**Showed.** `fanout recover` acknowledged 3,000 samples that one disk had.

**Cause.** The fork commits the log without a quorum, and writes of the former leader still waited on it.

**Fix.** They are answered with 503 before the replica forks.

**Test.** `replica.TestAForkAcknowledgesNothingAlone`.
