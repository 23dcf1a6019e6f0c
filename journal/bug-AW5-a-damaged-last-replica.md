# AW5: the damaged last replica of a revived group is deleted

**Showed.** In simulation. As in [GY6](bug-GY6-the-last-replica-of-a-revived-group.md), but the last replica's samples were damaged before it heard of the move. It deleted itself with a committed write.

**Cause.** A damaged machine's timeline was not compared with its successor's.

**Fix.** It is compared, if the machine has loaded: the timeline is in memory.

**Open.** A machine that cannot load has no timeline, and one whose disk is full has not applied its last entries. Setting every such replica aside was tried, and `TestSimulation` refused it:
an ordinary move then leaves copies, with only one history. Comparing the entries of its log with the successor's was not tried.

**Test.** `replica.TestTheLastReplicaOfARevivedGroupIsSetAsideThoughItIsDamaged`; `TestKnownTheLastReplicaOfARevivedGroupIsSetAsideThoughItCannotLoad` is expected to fail.
