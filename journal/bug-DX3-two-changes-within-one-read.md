# DX3: reads use only verified copies

**Showed.** In a test: a bit that flipped after a read's first check of its sector, was used, and was right again by the second check, gave a wrong answer.

**Cause.** Labels, postings, a block's tables and chunks were used in place, in the kernel's pages. No number of checks before and after can see such a change.

**Fix.** A sector is copied, the copy is verified once, and only the copy is used. The second check, and the record of what each view had read, are gone.

- Labels, postings and tables (`mapped.Array`) share a fixed number of copies in the process. A copy never changes, and an evicted one is left to the collector, so no pointer can go stale.
- Chunks and cells (`mapped.Window`) go through a buffer that a `Reader` has for each block. They are valid until its next `Read`, and are reserved with the series' samples.

**What failed before.** Private mappings, written to so that the kernel made a copy, held as much memory as a scan read, and took 1.5 to 3.4 times as long.

**Test.** `TestABitThatFlipsTwiceWithinOneReadIsNotBelieved` (nine ways to read, every section of every file), `TestCopiesAgreeWithTheFile`.

**Cost.** A store gives 1/32 of its memory limit to the copies. A query holds the encoded window of the series that it is reading, and about 16 KiB for each block in its range.
Damage to a sector that has a copy is found only once that is evicted, or by the patrol or the scrub; answers are right meanwhile.
