# GN1: a store that deleted one shard was taken for restarted in all the others

**Showed.** In simulation, after the fix of [GU1](bug-GU1-a-leader-that-slept-through-a-move.md). With the third store down, cut off or slow, each shard that moved off a store cost its other shards an election.
Their writes stalled for 1.2 s, and for up to 5.2 s when one move followed another. Before that fix they did not stall.

**Cause.** A store draws a new incarnation when it gives up a log, and a leader took every new incarnation for a new process.

**Fix.** A store that gives up a log but keeps its term draws only the lower half anew, and a leader goes by the upper half. Such a store still refuses a deposed leader.
A start, and a replica that gives way and so forgets its term, draw both halves.

**Test.** `replica.TestAMoveBesideADeadStoreKeepsTheLeadersOfOtherShards`.
