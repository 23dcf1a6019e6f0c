# PW2: a fork that only one store has does not free a node from an earlier fork

**Showed.** In a test on fake stores, a shard was recovered twice, the second time on one store. The other two then returned with folders from before the first recovery, and the query node followed them.

**Cause.** The node takes a history's ancestors only from two stores ([HZ1](bug-HZ1-only-three-stores-undo-a-fork.md)). Until then it dropped those that it already had.

**Fix.** It keeps them, if the new history descends from the one that it went by.

**Test.** `feed.TestALoneForkDoesNotFreeANodeFromAnEarlierOne`.
