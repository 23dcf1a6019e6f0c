# HR1: a memory of an undone rollback displaces that of a loss

**Showed.** A query node missed the undoing of a rollback. Another began after it, and saw two old disks lose 50 writes. The first came back, and served without them.

**Cause.** The memory of the rollback counts as the later one. So the first node dropped what the second told it, and the second, when it asked in turn, gave up its own.

**Fix.** Both are kept, as for [HS2](bug-HS2-memories-of-sibling-histories.md). Until a node hears what it recalls, it also saves and tells its memories of other histories.

**Test.** `feed.TestAMemoryOfADescendantHidesNoLoss`, `TestANodeThatHearsItsHistoryStillTellsOfALoss`.

**Cost.** The file `histories` and the answer to another query node have one more list.
