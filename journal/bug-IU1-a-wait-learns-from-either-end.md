# IU1: a standby waited for as long as another job's interval

**Showed.** A shard had one job of a group of three senders, scraped every 5 minutes. One standby sent a single sample of a 10 s job that the best sender lacked. The other standby's samples of it were then dropped for 5 minutes.

**Cause.** A wait learned the series' own step only from the sender that began it. Since [CY6](bug-CY6-a-shard-that-has-nothing-of-the-job.md), it otherwise lasts for an interval that may be another job's.

**Fix.** It learns from the senders of both its first and its last sample. Two standbys that take turns after a third has gone still teach it nothing; that takes four senders.

**Test.** `shard.TestAWaitEndsInTimeThoughItsFirstSenderHasGone`.

**Cost.** The format of checkpoints changes.
