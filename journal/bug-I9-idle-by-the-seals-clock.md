# I9: an outage made all series idle

**Showed.** After both query nodes were down, a runaway came back first, and 2 of 3 healthy jobs stayed refused.

**Cause.** Periods went by stamps, which run on while nobody can write.

**Fix.** They go by the seal's clock, which stands still then.

**Test.** `shard.TestNoSeriesGoesIdleWhileNobodyCanWrite`.
