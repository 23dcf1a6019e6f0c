# HZ4: a query node does not return to a history that the shard has left

**Showed.** A rollback was undone, and the shard took writes. Two stores then returned at once with folders from the time of the rollback. The third set its replica aside, and answers lacked those writes.

**Cause.** That history is not an ancestor of the third's, so the third looks like one old disk beside two good ones, and must give way (P45). All three stores then have the history.

**Fix.** The file `histories` lists every history that it has had. A node refuses those, unless one is an ancestor of the present one, which all three stores may go back to ([HZ1](bug-HZ1-only-three-stores-undo-a-fork.md)).

**Test.** `store.TestTwoFoldersOfAnUndoneRollbackAreRefused`, `feed.TestANodeGoesBackToAnAncestorButToNoOtherHistoryThatItHasLeft`.

**Cost.** To take back an undo, or to undo the second of two rollbacks to one backup, an operator must also accept the loss on the query nodes. The file has format 3.

If no query node saw that history end, nothing in reach tells of the writes. That is [H19](bug-H19-remember-what-two-old-disks-lack.md).
