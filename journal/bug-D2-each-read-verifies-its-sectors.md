# D2: each read verifies its sectors, before and after

**Showed.** A bit that flipped in a page that had been read before gave a 200 with a wrong sum.

**Cause.** A page was verified once for as long as its file was mapped.

**Fix.** A view has a `mapped.Audit`. The tables of blocks and segments can be reached only through it. It verifies a sector before its first use, so that no decoder meets garbage,
and again before the answer leaves or a selection is kept. Compactions do the same every 64 series. Once any read has met damage, no other read of those contents is believed, and no checkpoint is written.
To escape, a sector must go wrong after the first check and be right again by the second, within one read. Only copying every chunk would close that window.

**Test.** `TestNoReadBelievesABitThatFlippedAfterAnEarlierRead` (nine ways to read, every section of every file), `TestABitThatFlipsDuringAReadVoidsIt`, `TestDamageGetsNoFreshChecksum`.

**Cost.** Checksums are now of 4 KiB, not 16: 0.1% of a file. All four formats of a shard's files have new versions. A scan that is larger than the page cache reads its pages twice.
