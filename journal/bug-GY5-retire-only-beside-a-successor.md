# GY5: a replica that has moved away is deleted only beside a successor

**Showed.** A store was down while its shard moved, and all three new stores then lost their disks. When it started, it deleted the shard's last copy.

**Cause.** Word of a newer configuration was enough, and a tombstone gives that.

**Fix.** It waits until a holder of that configuration reports sound samples.

**Test.** `replica.TestTheLastCopyOfAShardThatHasMovedIsKept`.

**Cost.** A store that reaches none of a shard's new stores keeps its replica, which answers nothing, until it does.
