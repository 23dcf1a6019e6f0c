# GY6: the last replica of a revived group is set aside

**Showed.** The search of commands, at `2,1,0,rest+skew` of a move. Stores that a shard had left went on from old disks (H21), took a few writes, and then lost all but one replica. That one heard of the move, and deleted itself with those writes.

**Cause.** A group was known for a revived one only if it had committed past the move's index, or still had a leader.

**Fix.** It also is if it has committed in a term that one of the shard's own stores has not reached. A revived group skips up to 255 terms at its start, so that is the usual case.

**Test.** `replica.TestTheLastReplicaOfARevivedGroupIsSetAside`.

**What stays.** If the shard's own stores have reached a later term too, the replica looks like one that was only down during the move. The entries that would tell have been cut from every log. Comparing stamps fails in the same way, once the shard's
configuration has changed again. What is left is to set aside every replica that did not see its own removal, which most moves would then leave behind for an operator to delete.
`replica.TestKnownTheLastReplicaOfARevivedGroupIsSetAsideWhateverTheTerms` is expected to fail.
