# IN1: a job that moved to the standby lost its brief series

**Showed.** In 240 stories of pairs with brief pods, whose better sender loses a job for good or for a while, 1,931 series were dropped whole with a 202. Before CY6's rule for standing in, it was 1,320.

**Cause.** That rule took every standby that had a job last for a stand-in, for three hours. They were counted to its last stored sample, so where no series outlasts the wait, they never ended.

**Fix.** The rule is undone. A narrower one, for a better sender that had been away from the group, still dropped 1,594, and elsewhere some that both senders saw ([IP1](bug-IP1-two-senders-waited-for-each-other.md)).

**Test.** `shard.TestAJobThatMovesToTheStandbyLosesNoBriefSeries`.

**Cost.** The 69 stories that the rule mended read wrongly again, as in [CY6](bug-CY6-a-shard-that-has-nothing-of-the-job.md)'s second open case.
