# GY6: the last replica of a revived group is set aside

**Showed.** The search of commands, at `2,1,0,rest+skew` of a move. Stores that a shard had left went on from old disks (H21), took a few writes, and then lost all but one replica. That one heard of the move, and deleted itself with those writes.

**Cause.** A replica that had moved away was deleted unless something showed that its group had been revived: an index past the move's, a leader, or a term that the shard's own stores had not reached.
Once those had restarted, it looked like one that was only down during the move, since the entries that would tell had been cut from every log.

**Fix.** The burden of proof is turned round. A machine's timeline outlasts the log's cuts, and no two logs that have parted share an era. Holders send theirs to a store that the shard has left.
That one deletes its replica only if the timeline reaches its own, and otherwise sets it aside. A replica whose machine cannot load is judged by its log (AW5).

**Test.** `replica.TestTheLastReplicaOfARevivedGroupIsSetAsideWhateverTheTerms`, `TestAReplicaThatWasOnlyDownDuringAMoveIsDeleted`, `shard.TestAMachineLeadsOnlyToOneThatHasAllItsEntries`.

**Cost.** A field in the reports between stores. A store that was down over a move, and over a recovery or 32 changes of leader as well, leaves a copy for an operator to delete.
