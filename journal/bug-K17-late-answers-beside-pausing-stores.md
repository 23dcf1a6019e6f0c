# K17: answers were late beside pausing stores (open)

**Found by** the model that made [the second audit](179-audit-with-a-second-judge.md).

**Showed.** In `subtle-medley`, seed 179003, one query had no answer in 10 s, and over 100 took more than 5 s.

**Cause.** Unknown. Answers of over 5 s come with starved cores.

**Run again.** It held, twice, on four busy cores. The slowest answers took 4.7 and 1.6 s.

**Test.** `faults.TestKnownReadsAreOnTimeOnBusyCores`, with `-late-reads`.
