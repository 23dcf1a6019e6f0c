# HZ1: only all three stores undo a recovery or a rollback

**Showed.** Two stores returned with folders from before a `fanout recover`, in which they were the only voters. A query node that had served the later writes, restarted or not, answered 200 without 40 of them.

**Cause.** It took any other history from two of the shard's stores, as the work of an operator. But no command leads back to an ancestor.

**Fix.** Reports name a history's ancestors, and the node saves them once two of the shard's stores have it. It goes back to one of those only with all three stores, as in the manual's way to undo a rollback.

**Test.** `store.TestTwoFoldersFromBeforeARecoveryDoNotUndoIt`, `TestAQueryNodeThatWasDownFollowsRecoveriesBesideADeadStore`, `feed.TestANodeIsNotHeldToAForkThatOnlyOneStoreHasHad`.

**Cost.** After an undo, a shard is refused until its third store has been heard. 8 bytes in each report for each fork. The file `histories` has format 2.
