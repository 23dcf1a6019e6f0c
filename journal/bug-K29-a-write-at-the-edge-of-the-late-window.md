# K29: the seal can pass a write that waits at the edge of the late window

**Found by** the developers of 0.2.0, by reasoning. It stays open.

**How it shows.** A sample is under 10 s inside the window when it is first sent. It waits for a busy shard, gets 503, and its resend gets 400.

**Cause.** The seal hears of a write only once that is refused.

**Why it stays.** Word of a write takes time to reach the leader, so some margin is needed by any design. Holding the seal for every slow write would shorten the margin, but would stop the seal while nobody is refused, when it is promised to keep pace. That was not tried.

**Test.** `shard.TestKnownTheSealWaitsForAWriteThatIsYetToBeRefused`.
