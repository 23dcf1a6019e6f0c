# Q8: an entry owns its rows

**Showed.** 120 short queries took a node to 1,550 of 1,024 MiB, while the cache reported 14.

**Cause.** A short entry's rows were slices of a long one, which they kept alive after it was replaced.

**Fix.** What the cache keeps is a copy, unless a join has just made it.

**Test.** `TestAnEntryKeepsNoLongerTableAlive`.

**Cost.** One more copy of each new entry.
