# D2: each read verifies its sectors, before and after

**Showed.** A bit that flipped in a page that had been read before gave a 200 with a wrong sum.

**Cause.** A page was verified once for as long as its file was mapped.

**Fix.** At first each read verified its sectors in place, before and after their use. That left [DX3](bug-DX3-two-changes-within-one-read.md), whose fix replaced it: reads use only verified copies.
Once any read has met damage, no other read of those contents is believed, and no checkpoint is written.

**Test.** `TestNoReadBelievesABitThatFlippedAfterAnEarlierRead` (nine ways to read, every section of every file), `TestAReadThatMeetsDamageVoidsAllOthers`, `TestDamageGetsNoFreshChecksum`.

**Cost.** Checksums are now of 4 KiB, not 16: 0.1% of a file. All four formats of a shard's files have new versions.

Processor time on one core of a busy machine, at best of two runs (one for some), before and after the first fix:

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
