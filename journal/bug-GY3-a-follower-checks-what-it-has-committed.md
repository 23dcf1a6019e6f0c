# GY3: a follower checks a leader's entries against what it has committed

**Showed.** The search of commands, at once. Two stores went back to copies in which they were the only voters, and went on beside a third that kept running. It served other writes than they did, set nothing aside, and acknowledged entries that it lacked.

**Cause.** Raft answers an append from before its commit index with that index, without comparing terms. Only a replica that was starting compared them.

**Fix.** A replica drops an append that would replace a committed entry, and starts over as after a restart. Its repair then compares the logs, and gives way. So one false message ends nothing.

**Test.** `replica.TestARunningReplicaIsSetAsideIfTheShardWentOnWithoutIt`, `TestSearchOfCommands/two-voters`.
