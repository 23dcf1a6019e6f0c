# I5: one job's HA series had every job's new ones refused

**Showed.** After one job's burst of 210,000 series had gone idle, another job's 30 got 400.

**Cause.** An election was kept for five hours, and their memory had no shares.

**Fix.** Once half of a shard's room is taken, idle series give up their elections, once in each period. A series that does not fit gets 503 until that is done. Then jobs and metrics share the room by the rule of `--max-series`.

**Test.** `shard.TestARunawayLeavesOtherJobsRoomForElections`, `TestIdleSeriesGiveUpTheirElections`.

**Cost.** A single job can use 6/7 of the memory of a store with three shards, not all. While memory is short, a late backlog for an idle series is stored whoever sent it.
