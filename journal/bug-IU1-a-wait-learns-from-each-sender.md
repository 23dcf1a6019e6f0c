# IU1: a standby waited for as long as another job's interval

**Showed.** A shard had one job of a group of three senders, scraped every 5 minutes. One standby sent a single sample of a 10 s job that the best sender lacked. The other standby's samples of it were then dropped for 5 minutes.
So were those of two standbys that took turns after a third, and a backlog that fell between two samples that had been dropped.

**Cause.** A wait learned the series' own step once, and only from a sample at one of its ends. Since [CY6](bug-CY6-a-shard-that-has-nothing-of-the-job.md), it otherwise lasts for an interval that may be another job's.

**Fix.** It keeps each sender's first sample, and goes by the shortest step from there to any other of that sender. With an eighth standby it lasts 30.2 s at most.
So in any order a sender loses its first sample, and others that span at most 30.2 s. A sender with only one or two samples is IX4.

**Test.** `shard.TestAWaitIsBoundedForAnySendersInAnyOrder`, `TestAWaitEndsInTimeWhicheverSendersFeedIt`, `TestAWaitEndsInTimeThoughItsFirstSenderHasGone`.

**Cost.** The format of checkpoints changes. Nine or more senders at an interval over 25 s may count a replaced series twice, for under a scrape.
