# HR1: a memory of an undone rollback displaces that of a loss

**Showed.** A query node missed the undoing of a rollback. Another began after it, and saw two old disks lose 50 writes. The first came back, and served without them.

**Cause.** The memory of the rollback counts as the later one. So the first node dropped what the second told it, and the second, when it asked in turn, gave up its own.

**Fix.** Both are kept, as for [HS2](bug-HS2-memories-of-sibling-histories.md). A node takes over no other history while all of the shard's stores have its own.

**Test.** `feed.TestAMemoryOfADescendantHidesNoLoss`, `TestANodeThatHearsItsHistoryStillTellsOfALoss`.

**Open in part.** A node that has just started, or hears only two stores, still takes the rollback over. It refuses the loss all the same, but until it has heard all three stores it neither saves nor tells of it.
If it is restarted meanwhile, it serves without the writes (10 samples of 60), and then refuses the latest folders, which lack what it has served. `feed.TestKnownANodeThatHearsTwoStoresStillTellsOfALoss` is expected to fail.

**Tried.** A node that has yet to hear what it recalls also saves and tells its memories of other histories. That mends the case, with real processes too.
It was left out because it adds to the code and replaces only the rule about all of the stores. The order between memories must stay, since it decides which history a node expects.
So must the list of rivals, since two of them may be of one history ([HT1](bug-HT1-two-memories-that-have-parted.md)).
