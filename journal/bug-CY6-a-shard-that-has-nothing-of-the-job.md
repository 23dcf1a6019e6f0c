# CY6: a standby starts a series on a shard that has nothing of its job

**Showed.** In the fault `ha-churn`, seed 6302, a healthy pair twice counted a replaced pod twice, and mixed its buckets. Twelve pods on six shards leave some shard without any.

**Cause.** A standby waited only while the shard was storing a better sender's samples of the target or the job ([I1](bug-I1-a-standby-starts-no-series.md)). Once, that sender's run had begun a second after the standby's sample. Once, the shard had never had the job.

**Fix.** A better sender's run counts from 5 s before its start. And the group's other jobs speak for a job, or for a rule's series, as a job does for a target: unless the standby has it to itself there.

**Test.** `shard.TestAStandbyWaitsForABetterSenderThatHasJustResumed`, `TestAStandbyWaitsWhereAShardHasOnlyOtherJobs`, and `TestSmallJobsCountOnceAndLoseNothing`.
With `-ha.pairs 60`, none of its 240 healthy stories counts a pod twice, and none of 480 loses what P42 keeps. Without the fix, all four of its healthy stories fail.
On eight shards, with eight jobs of one pod that is replaced every 70 s, `count(up)` differed from the best sender's at 53 of 209 steps for two Prometheus servers, and at 19 for two vmagents. Now it does at none.

**Large groups.** With five healthy senders a replaced series counted twice at any interval, and so it did with pairs that divide a job between them, as prometheus-operator's shards do.
Three tables had room for four senders, and forgot one at every scrape. A target and a wait now have room for eight. So has a series, from memory that the shard can spare, as for tenures.
Of 36 stories with five or eight senders, all failed before, and 26 with room in targets and waits alone; now none of 180 does. Room for eight in every series worked too, but took a third more memory from every pair.
The tests are `TestALargeGroupReadsAsItsBestSender`, `TestSevenStandbysWaitForOneScrape`, `TestAStandbyWaitsBesideOtherPairsOfItsGroup` and `TestLargeGroupsCostNoSeries`.

**Open** in three cases. `TestKnownAStandbyWaitsWhereAShardHasNothingOfTheGroup`, `TestKnownAStandbyWaitsWhereItHadTheJobLast` and `TestKnownEightStandbysWaitForOneScrape` are expected to fail.

- The shard has no scraped series of the group, so the standby is a lone sender to it. A query node knows no better, since each sender may have its own.
  Series without an `instance` do not count: that was tried, and lost lone samples in 9 of the 200 stories of `TestEverySeriesEnds`. `ha-churn` has only such series, so it can still fail.
  On a fake clock it does in 16 of 60 stories, each time where the shard had stored none of that metric from the better sender for 15 s.
- The standby had the job last on that shard, as when its last pod there ended while the better sender was away. The job then looks like its own, until the better sender's next sample of it there.
  Making such a standby wait was tried. Of 225 stories of small jobs whose better sender fails, 3 read wrongly after the fault, not 69. But it lost series ([IN1](bug-IN1-a-job-that-moves-to-the-standby.md), [IP1](bug-IP1-two-senders-waited-for-each-other.md)), and was undone.
  Waiting again after each return of the better sender was tried: of 7,800 short pods in a job that really is the standby's own, it dropped 678 whole, not 451.
- Nine senders of one job take each other's place, and so do five in a series while memory is short. A sender that was forgotten looks unrelated, or as if it had seen the series all along, and making those wait would lose samples.
  Bounded memory has some such limit.

With jobs of 10 s and 30 s, a rule's count still exceeds the best sender's for one evaluation at a time. That is a takeover: the standby scrapes the input 20 s later, so its rule has the series for that much longer.

**Cost.** A series that only the standby has can lose its first reach in those 5 s, and also in a job of its own that is new to a shard. Such a job stays new until one of its series outlasts the wait, so IX4 now reaches it too. IX11 shows in 4 of 1,600 stories, not 3. Applying a pair's sample takes 10 to 25% longer (`BenchmarkApply`, three runs on a busy machine). A target is charged 624 bytes, not 320. The format of checkpoints changes.
