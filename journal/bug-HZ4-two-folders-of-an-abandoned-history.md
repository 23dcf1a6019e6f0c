# HZ4: two folders of an abandoned history bring it back

**Showed.** A rollback was undone, and the shard took writes. Two stores then returned at once with folders from the time of the rollback. The third set its replica aside, and answers lacked those writes.

**Cause.** That history is not an ancestor of the third's, so the third looks like one old disk beside two good ones, and must give way (P45). All three stores then have the history.

**Why it stays.** To a query node, that is an operator who puts back the folders of a rollback, of which one was of no use. It could refuse every history that it has left, but then the manual's way to undo a second rollback would be refused too.
Nothing is erased: the store logs an error, and `fanout status` names the copy. `store.TestKnownTwoFoldersOfAnUndoneRollbackAreRefused` is expected to fail.
