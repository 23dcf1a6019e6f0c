# IX7: senders that had divided their targets still waited for each other

**Showed.** Two servers had once shared a series of a job. Long after each had its own targets, the worse one lost the first two scrapes of every new target.

**Cause.** One shared series made two senders twins for as long as both lived.

**Fix.** They are twins until a whole term of three reaches has passed without a shared series.

**Test.** `shard.TestSendersThatNoLongerShareSeriesWaitForNobody`.
