# K17: answers were late beside pausing stores (open)

**Found by** the model that made [the second audit](179-audit-with-a-second-judge.md).

**Showed.** In `subtle-medley`, seed 179003, one query had no answer in 10 s, and over 100 took more than 5 s.

**Cause.** It comes with starved cores. With three clusters on three cores, the seed broke *available* 3,893 times, and so did a run beside it that pauses no store, 1,632 times. Reads took 6 to 8 s in the mean for much of the time, and only 148 got 429.
That fits admission, which keeps a read that it expects to wait 8 s, and is not told of the client's 10 s.

**Run again.** It held, twice, on four busy cores. The slowest answers took 4.7 and 1.6 s.

**What failed.** A bound of 3 s. Side by side on three cores, in one run each, it gave 482 breaches against 70, and 258 refusals against none. It also failed `admit.TestOnlyTheGreedyClientIsRefused`. That build had [K18](bug-K18-a-late-503-for-a-lost-shard.md)'s change too.
A refusal breaks this promise as a timeout does, so only cheaper queries can help.

**Test.** `faults.TestKnownReadsAreOnTimeOnBusyCores`, with `-late-reads`.
