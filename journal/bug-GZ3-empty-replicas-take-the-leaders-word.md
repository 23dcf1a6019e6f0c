# GZ3: replicas that have yet to join take the leader's word for what is committed

**Showed.** In seed 540 of the operators' simulation, two empty replicas never joined a shard that had a leader, so its move never ended.

**Cause.** They passed between them a commit that one had heard of in a history that was gone, and took its absence for a loss. A leader's report overrules such word, but only Raft said who leads, and they ran none.

**Fix.** A report says it too.

**Test.** `replica.TestEmptyReplicasTakeTheLeadersWordForWhatIsCommitted`.
