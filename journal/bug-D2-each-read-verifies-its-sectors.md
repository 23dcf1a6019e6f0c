# D2: each read verifies its sectors, before and after

**Showed.** A bit that flipped in a page that had been read before gave a 200 with a wrong sum.

**Cause.** A page was verified once for as long as its file was mapped.

**Fix.** A view has a `mapped.Audit`. The tables of blocks and segments can be reached only through it. It verifies a sector before its first use, so that no decoder meets garbage,
and again before the answer leaves or a selection is kept. Compactions do the same every 64 series. Once any read has met damage, no other read of those contents is believed, and no checkpoint is written.
To escape, a sector must go wrong after the first check and be right again by the second, within one read. That stays open, as [DX3](bug-DX3-two-changes-within-one-read.md).

**Test.** `TestNoReadBelievesABitThatFlippedAfterAnEarlierRead` (nine ways to read, every section of every file), `TestABitThatFlipsDuringAReadVoidsIt`, `TestDamageGetsNoFreshChecksum`.

**Cost.** Checksums are now of 4 KiB, not 16: 0.1% of a file. All four formats of a shard's files have new versions. A scan that is larger than the page cache reads its pages twice.

Processor time on one core of a busy machine, at best of two runs (one for some), before and after:

| Benchmark | Before | After |
| --- | --- | --- |
| `Fragment/wide_1`, ns a series | 131 | 184 |
| `Fragment/narrow_1`, ns a series | 828 | 1,240 |
| `Fragment`, all 13 | | 0.9 to 2.2 times, 1.4 in the middle |
| `Pass/grid/1_at_once`, ns a point | 7.6 | 11.0 |
| `Pass`, all 6 | | 1.4 to 1.6 times |
| `RecentSteps/rate/1x0s/0m_ago`, ns a series | 124 | 204 |
| `RecentSteps`, all 17 | | 1.1 to 2.1 times |
| `Lookup` with prefetch, as writes use it, ns a key | 172 | 173 |
| `Apply` | | no change beyond the noise |
