# IN1: a job that moved to the standby lost its brief series

**Showed.** In 240 stories of pairs with brief pods, whose better sender loses a job for good or for a while, 1,931 series were dropped whole with a 202. Before CY6's rule for standing in, it was 1,320.

**Cause.** That rule took every standby that had a job last for a stand-in, for three hours. They were counted to its last stored sample, so where no series outlasts the wait, they never ended.

**Fix.** A standby has not stood in if the better sender was delivering the group on that shard, three reaches before the standby's last sample of the job. The same stories now drop 1,594.
The rest are [IX4](bug-IX4-what-only-the-standby-saw.md), where the better sender had been away, or the shard has only slow or brief series of it.

**Test.** `shard.TestAJobThatMovesToTheStandbyLosesNoBriefSeries`.

**Cost.** Of the 69 stories that the rule mended, 3 read wrongly again, as in [CY6](bug-CY6-a-shard-that-has-nothing-of-the-job.md)'s second open case.
