# CY6: a standby starts a series on a shard that has nothing of its job

**Showed.** In the fault `ha-churn`, seed 6302, a healthy pair twice counted a replaced pod twice, and mixed its buckets. Twelve pods on six shards leave some shard without any.

**Cause.** A standby waits only while the shard is storing a better sender's samples of the target or the job ([I1](bug-I1-a-standby-starts-no-series.md)). Once, that sender's run had begun a second after the standby's sample. Once, the shard had never had the job.

**Fix.** The first: a better sender's run counts from 5 s before its start.

**Open.** The second. To that shard the standby is a lone sender, whose first samples must be kept. The group's other jobs could speak for it, which was not tried:
it would drop the short series of a job that only the standby scrapes, and a like rule for series without an `instance` lost samples in 12 of 200 stories.

**Test.** `shard.TestAStandbyWaitsForABetterSenderThatHasJustResumed`; `TestKnownAStandbyWaitsWhereAShardHasNothingOfTheJob` is expected to fail.

**Cost.** A series that only the standby has can lose its first reach in those 5 s too. It also spends the standby's one wait sooner, so IX11 shows in 4 of 1,600 stories, not 3.
