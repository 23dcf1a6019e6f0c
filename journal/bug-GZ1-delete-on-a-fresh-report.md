# GZ1: a replica that has moved away is deleted only on a fresh report

**Showed.** In the operators' simulation, the new stores' folders were replaced just after a move. Up to half a second later the old stores deleted the shard's last copies.

**Cause.** A timer decided, by reports that could be 1.2 s old.

**Fix.** The replica goes at the moment when a successor's report arrives, and only if that one has applied all that it has committed ([GY6](bug-GY6-the-last-replica-of-a-revived-group.md)).
A disk can still be lost while the report is on its way. That is no different from losing it just after the deletion.
The manual now says how to go on from such a copy, and the simulation's operator does that.

**Test.** `replica.TestAReplicaIsNotDeletedOnAnOldReport`, `TestTheLastCopyOfAShardThatHasMovedIsKept`.

**Cost.** A replica is deleted up to half a second later.
