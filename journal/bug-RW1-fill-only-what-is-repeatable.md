# RW1: a hole was filled by rules that build on their own results

**Showed.** A rule that counts by reading itself went up to 24 in the hole, and read 1 a minute later. So did two groups that read each other. A rule that reads a later one of its group got no stale markers.

**Cause.** R19 took every result to be the same whenever it is computed. These depend on what has been written before.

**Fix.** Such a group leaves its hole.

**Test.** `rules.TestAHoleIsNotFilledByARuleThatReadsItself`, `TestAHoleIsNotFilledWithoutItsStaleMarkers`, `TestAHoleIsNotFilledByGroupsThatReadEachOther`.

**Cost.** The hole stays for its other rules too, and for its readers.
