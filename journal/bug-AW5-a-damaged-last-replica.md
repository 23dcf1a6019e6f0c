# AW5: the damaged last replica of a revived group was deleted

**Showed.** In simulation. As in [GY6](bug-GY6-the-last-replica-of-a-revived-group.md), but the last replica's samples were damaged, or its disk was full, before it heard of the move. It deleted itself with a committed write.

**Cause.** Only timelines were compared. A machine that cannot load has none, and one whose disk is full has not applied its last entries.

**Fix.** The log is compared too. An entry's *lead* is its term and its leader's random mark, which were both in the log already. A machine keeps the last index of each of its last 32 leads, and sends them with its timeline.
A successor that has an entry of the same lead, at that index or later, has all that came before. Setting every such replica aside had been tried: a move is the remedy for a full disk, and must need no room.

**Test.** `replica.TestTheLastReplicaOfARevivedGroupIsJudgedByItsLog`, `TestAFailingReplicaThatWasOnlyDownDuringAMoveIsDeleted`, `shard.TestATraceShowsHowFarEachLeaderWasApplied`.

**Cost.** The format of checkpoints and reports changes. A log takes 8 more bytes of memory an entry.
