# IX10: a backlog for an idle series was stored twice

**Showed.** A standby was some minutes behind as a shard's elections reached half of their room. Series that had ended meanwhile got both senders' samples.

**Cause.** Every idle series gave up its election then (I5), though few had to.

**Fix.** Those that all senders of their job have passed go first, and the others only if that leaves 3/8 of the room or more taken.

**Test.** `shard.TestElectionsThatABacklogNeedsAreGivenUpLast`.

**Open** when memory is that short. To keep the elections would refuse new series with 400, which loses them. Smaller records of idle series would only move the limit.
Stored samples cannot stand in for an election, since they name no sender: a late sample beside them may as well be the same sender's, whose queue was stuck, and is then no duplicate.
`TestKnownABacklogForAnIdleSeriesIsNotStoredTwice`.
