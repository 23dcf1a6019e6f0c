# DX3: two changes of a sector within one read (open)

**Showed.** In a test: a bit that flips after a read's first check of its sector, is used, and is right again by the second check, gives a wrong answer.
A real disk would have to lose a page from the page cache, misread it, lose it again and read it well, all within one read, while no other read meets it.

**Cause.** Labels, postings, a block's tables and chunks are used in place, in the kernel's pages. Lookups, spans and merges of the index are not affected, since they check the values that they have loaded.
The working files of a flush or a merge were open to a single misread: that is mended, as [DX9](bug-DX9-working-files-are-checked.md).

**Fix.** None. Checks before and after cannot see such a change, however many there are: only bytes that the kernel cannot fetch again close the window.

**Tried.** Files were mapped privately, and each sector was written to before its check, so that the kernel made the process a copy, until the read ended. The test passed.
But a scan of 104 MiB of blocks then held 104 MiB that the kernel could not take back, so a long query would kill a store. `Fragment/wide_1` took 1.5 times as long, and `narrow_1` 3.4 times.
A budget for the copies would leave out the scans that are larger than memory, which are the ones whose pages are evicted twice.
What is left is a cache of verified sectors in place of the mappings, with each use of a table or a label holding its sector only briefly. That is a rewrite of every reader, and was not tried.

**Test.** `TestKnownABitThatFlipsTwiceWithinOneReadIsNotBelieved`, which is expected to fail.
