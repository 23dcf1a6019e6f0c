# DZ1: a reader's copies are reserved

**Showed.** In a test: a query with 100 selectors over two days of one native histogram held 138 MiB, and had reserved 0.3. One with 300 selectors that match nothing, over 400 blocks, held 162 MiB, and had reserved 0.9.
So one query could take a store past its memory limit.

**Cause.** [DX3](bug-DX3-two-changes-within-one-read.md). A reader reserved nothing below 4 MiB, which is right for floats that are never decoded, but not for copies. Its cursors, now over 1 KiB for each block,
were reserved only after a series had been read.

**Fix.** A `Reader` reserves each cursor and each copy itself, however small. If `Reset` is refused, every read fails. A selector reserves its scratch after its last series too.

**Test.** `TestAScanReservesItsCopiesOnce`, `TestAReaderThatWasRefusedItsCursorsReadsNothing`.
