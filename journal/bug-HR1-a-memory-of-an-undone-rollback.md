# HR1: a memory of an undone rollback displaces that of a loss

**Showed.** A query node missed the undoing of a rollback. Another began after it, and saw two old disks lose 50 writes. The first came back, and served without them.

**Cause.** The memory of the rollback counts as the later one. So the first node dropped what the second told it, and the second, when it asked in turn, gave up its own.

**Fix.** Both are kept, as for [HS2](bug-HS2-memories-of-sibling-histories.md). A node takes over no other history while all of the shard's stores have its own.

**Test.** `feed.TestAMemoryOfADescendantHidesNoLoss`, `TestANodeThatHearsItsHistoryStillTellsOfALoss`.

**Open in part,** for lack of time. A node that has just started, or hears only two stores, still takes the rollback over. It refuses the loss all the same, but until it has heard all three stores it neither saves nor tells of it.
The file and the answer would have to hold a memory for each history. `feed.TestKnownANodeThatHearsTwoStoresStillTellsOfALoss` is expected to fail.
