# RV1: a group that caught up missed what its source had only just recorded

**Showed.** With replicas that lag by 1.5 s, a reader recorded values from its source's earlier results, both in catching up and in filling a hole.

**Cause.** It waited until the source's writes were acknowledged, but then read from any replica. A second's lag is then many evaluations.

**Fix.** While groups catch up, and in a hole, a rule that reads the results of rules reads strongly.

**Test.** `rules.TestAReaderSeesWhatItHasWaitedFor`.

**Cost.** Until 5 minutes after all groups have caught up, those rules use no cache, and ask each shard's leader for its index.
