# H7: one monotonic clock's leap expired samples

**Showed.** The leader's monotonic clock leapt 12 hours, and 10 of 22 samples expired early.

**Cause.** The shard's clock runs on the leader's monotonic one, followers track it, and expiry went by it alone.

**Fix.** A process whose uptime makes a stride of over 5 s that its wall clock does not forgets the shards' time, and takes it from its peers as at a start (`noticeLeap`). So the leap never reaches the log. Expiry also goes by the earlier clock: see H8.

**Test.** `replica.TestALeapOfOneMonotonicClockMovesNoShardsClock`.

**Cost.** A store that is paused while its wall clock is set back serves again one round trip later.
