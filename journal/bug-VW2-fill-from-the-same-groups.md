# VW2: a hole was filled from the hole of a group that had been renamed

**Showed.** A group and its reader each had a hole, and the first was renamed. The reader recorded 0 for `x or vector(0)` in its hole, though `x` was only left out.

**Cause.** A reader waits for the holes of the groups that it reads now. The old name was no longer among those, and the new one had no hole.

**Fix.** The hash of [RW2](bug-RW2-fill-with-the-same-rules.md) also covers which groups are read.

**Test.** `rules.TestAHoleIsNotFilledFromThatOfARenamedGroup`.

**Cost.** After any change to which groups it reads, the rest of a group's hole stays.
