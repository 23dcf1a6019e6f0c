# DX3: reads use only verified copies

**Showed.** In a test: a bit that flipped after a read's first check of its sector, was used, and was right again by the second check, gave a wrong answer.

**Cause.** Labels, postings, a block's tables and chunks were used in place, in the kernel's pages. No number of checks before and after can see such a change.

**Fix.** A sector is copied, the copy is verified once, and only the copy is used. The second check, and the record of what each view had read, are gone.

- Labels and postings (`mapped.Array`) share a fixed number of copies in the process. A copy never changes, and an evicted one is left to the collector, so no pointer can go stale.
- A block's tables (`mapped.Table`) are copied 64 bytes at a time: see [PX3](bug-PX3-the-fixes-overload-one-machine.md).
- Chunks and cells (`mapped.Window`) go through a buffer that a `Reader` has for each block. They are valid until its next `Read`, and are [reserved](bug-DZ1-a-readers-copies-are-reserved.md).

A first version sorted a list of series through the shared copies, which took 11 times as long when the rows did not fit. It now sorts stretches of copied rows.

**What failed before.** Private mappings, written to so that the kernel made a copy, held as much memory as a scan read, and took 1.5 to 3.4 times as long.

**Test.** `TestABitThatFlipsTwiceWithinOneReadIsNotBelieved` (nine ways to read, every section of every file), `TestCopiesAgreeWithTheFile`, `TestAListOfSeriesCopiesFewSectorsTwice`.

**Cost.** A store gives 1/32 of its memory limit to the copies. A query holds the encoded window of the series that it is reading, and about 16 KiB for each block in its range.
Damage to a sector that has a copy is found only once that is evicted, or by the patrol or the scrub; answers are right meanwhile.
So a long range of wide native histograms needs memory that it did not, and may be refused on a small store: 21 MiB for a month of 100 busy buckets, against 2 to 3. A label whose sector has no copy costs about 2 µs and 4 KiB of garbage.

Processor time on one core of a busy machine, the best of two to four runs. Runs differed by 15% or more. The last three rows are from a throwaway benchmark of 400,000 series:

| | `6a3ff02` | After | With room for 4 MiB of copies |
| --- | --- | --- | --- |
| `Fragment/wide_1`, ns a series | 199 | 192 | |
| `Fragment`, all 13 | | 0.93 to 1.15 times, 0.97 in the middle | |
| `Pass`, one at once | | 0.84 to 0.91 times | |
| A late sample's labels, by id and at random, µs | 6.5, 6.1 | 1.5, 2.2 | 1.8, 4.9 |
| A sample that fills a gap, by id and at random, µs | 5.5, 6.3 | 1.5, 3.6 | 1.9, 7.3 |
| A list of all series, ms | 416 | 214 | 241 |
