# GW5: a split during a purge leaves `clean_tombstones` failing

**Found by** a model that tested growth.

**How it showed.** `clean_tombstones` got 503 for 40 s, with all nodes well.

**Cause.** The child's spans and their file had different numbers in `forgetting`, so its purge waited for a checkpoint that nothing asked for.

**Fix.** Spans that are read from a file take its number.

**Cost.** None.

**Tests.** `TestBothHalvesEndTheirPurgeWithNoFurtherWrite` and `TestAPurgeEndsAlthoughItsShardSplits`.
