# GV5: the last replica of a revived group gave up a log that it could not read

**Showed.** In simulation. As in [GY6](bug-GY6-the-last-replica-of-a-revived-group.md), but reads of the log failed for some seconds. On hearing of the move the replica dropped the log, with writes that it had not applied.

**Cause.** It was enough that the newest voters had logs of their own.

**Fix.** Not for a replica that the shard has left, or that is giving way. It is deleted or set aside by its peers' traces, like any other.

**Test.** `replica.TestTheLastReplicaOfARevivedGroupKeepsALogThatItCannotRead`.

**Cost.** If it must be set aside and the log stays unreadable, it waits, and says so. A restart copies that log as it is.
