# DX3: two changes of a sector within one read (open)

**Showed.** In a test: a bit that flips after a read's first check of its sector, is used, and is right again by the second check, gives a wrong answer.
A real disk would have to lose a page from the page cache, misread it, lose it again and read it well, all within one read, while no other read meets it.

**Cause.** Labels, postings, a block's tables and chunks are used in place, in the kernel's pages. Lookups, spans and merges of the index are not affected, since they check the values that they have loaded.
The working files of a flush or a merge (`mapped.Scratch`) are in the kernel's pages too, and have no checksums.

**Fix.** None yet. Only a copy closes the window. A copy of all that a read touches is as large as the read, so it needs a cache of verified sectors with its own budget, in place of the mappings. That was not tried, for want of time.

**Test.** `TestKnownABitThatFlipsTwiceWithinOneReadIsNotBelieved`, which is expected to fail.
