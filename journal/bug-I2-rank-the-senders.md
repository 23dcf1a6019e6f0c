# I2: a histogram's buckets stayed with two HA senders

**Showed.** Twenty minutes after one queue was late, p99 read 9.8 s for 0.099 s.

**Cause.** Each series stayed with whoever had it last.

**Fix.** A sender's id begins with a rank of its name, so all shards prefer the same one. It takes a series back after three prompt samples in a row, or with its first. A sample is prompt if it came before another sender could have taken over. All worse senders give way until the claimant's first sample beyond the gap is overdue; if only the holder did, two standbys would take turns and keep it out.

**Test.** `shard.TestAGroupReadsAsItsBestSender`, `TestElections`, and `e2e.TestHAPairOfPrometheusServers`, which now demands the second handover.

**Cost.** A second handover after each outage of the better sender, with a gap of up to an interval and 10 s. A healthy series may change hands three times at its start, not twice. Mixing still lasts as long as its fault: see I15.
