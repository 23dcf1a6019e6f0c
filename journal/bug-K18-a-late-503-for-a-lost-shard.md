# K18: the 503 for a lost shard came after over 2 s (open)

**Found by** the model that made [the second audit](179-audit-with-a-second-judge.md).

**Showed.** In `medley`, seed 179001, 17 reads got it late, the last after 2.1 s.

**Cause.** Three causes have been mended since. One is left, by reading: a store is given up after 0.6 s plus 16 times the usual time of a ping, which passes 2 s once pings take 88 ms.

**Run again.** It held, twice, on four busy cores. The slowest refusal took 1.4 s in each.

**What failed.** To cap that time at 1.5 s. It failed `transport.TestOnlyAStarvedNodeIsSlowToGiveUpAPeer`, which keeps stores that are only starved from being given up, and queries from failing for that.
No gain could be measured, since the seed held again on three cores that also ran the unit tests. Its slowest refusal took 1.4 s.

**Test.** `faults.TestKnownReadsAreOnTimeOnBusyCores`, with `-late-reads`.
