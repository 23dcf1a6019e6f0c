# K16: a read got 429 with room to spare (open)

**Found by** the model that made [the second audit](179-audit-with-a-second-judge.md).

**Showed.** In `hostile-rules`, seed 179026, the last large read was told that other requests hold the memory.

**Cause.** Probably a removed rule that ran on until its deadline, which `f1a5d9bb` mended. That is not proven.

**Run again.** It held, twice, on four busy cores. That is no proof, since a seed does not repeat the scheduler.

**Test.** `faults.TestKnownReadsAreOnTimeOnBusyCores`, with `-late-reads`.
