# AW1: the last replica of a revived group was deleted before its machine had seen the revival

**Showed.** In simulation. As in [GY6](bug-GY6-the-last-replica-of-a-revived-group.md), but the last replica had applied none of the revived group's entries, and it deleted itself with an acknowledged write.

**Cause.** Only applied entries are in a timeline. A leader that has run all along, as one that was cut off over the move, takes writes once its first, empty entry is committed, and that is in none. A replica that was still replaying its log could also be judged too early.

**Fix.** A replica first applies what it knows to be committed. And it is set aside if its log goes on in the term of its last commit, under a leader of which the successor has applied nothing. At first it was enough that only the term's first entry was known to be committed, and 19 of 600 fresh seeds of `TestSimulation` then left a copy after an ordinary move; now none of 700 does. For one whose machine is damaged or failing, see [AW5](bug-AW5-a-damaged-last-replica.md).

**Test.** `replica.TestTheLastReplicaOfARevivedGroupIsSetAsideBeforeItHasAppliedAnything`.

**Cost.** A store that stops within a sync or two of an election, and is down over a move, leaves a copy for an operator to delete.
