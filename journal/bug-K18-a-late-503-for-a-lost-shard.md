# K18: the 503 for a lost shard came after over 2 s (open)

**Found by** the model that made [the second audit](179-audit-with-a-second-judge.md).

**Showed.** In `medley`, seed 179001, 17 reads got it late, the last after 2.1 s.

**Cause.** Three causes have been mended since. Whether another is left is not known.

**Run again.** It held, twice, on four busy cores. The slowest refusal took 1.4 s in each.

**Test.** `faults.TestKnownReadsAreOnTimeOnBusyCores`, with `-late-reads`.
