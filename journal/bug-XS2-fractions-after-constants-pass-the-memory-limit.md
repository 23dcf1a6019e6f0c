# XS2: fractions after constants pass the memory limit (open)

**Found by** a model that tested writes.

**How it shows.** Three stores of 128 MiB have 30 shards. 600,000 series are constant for 22 scrapes, and then have fractions. Memory rose from about 100 MiB to 197, 202 and 210 in one scrape. Release 0.3.0 rose from 138 to 147.

**Cause.** `head.nextCapacity` gives 64 samples to heads whose series were cheap. `widen` then makes a column of 512 bytes for a sample that took about 30 in its batch. `DB.reserve` overdraws until the log entry ends, on every shard at once.

**Proposed fix, not tried for lack of time.** Make no more columns once a head is over its limit, and put such samples in the spill. Let only one shard at a time overdraw.

**Test, expected to fail.** `samples.TestKnownFractionsAfterConstantsOverdrawByLittle`.
