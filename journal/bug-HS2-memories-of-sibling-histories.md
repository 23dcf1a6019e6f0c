# HS2: a memory of a sibling history hides a loss

**Showed.** A shard is restored twice from one backup, and then two old disks lose writes. A query node that has missed the second restore serves without them, if those that remember them began after it. So may a new node that asks it first.

**Cause.** Neither history descends from the other, and no node has left one for the other. So neither memory is later ([HS1](bug-HS1-a-memory-is-later-than-its-ancestors.md)), and the node keeps its own.

**Fix.** What any node has heard of a history is a lower bound for a log of that history, which needs no order between histories. The node keeps such memories until it sees another history commit, and checks a log against them just before it goes by it.
That one check also does the work of those for [HU2](bug-HU2-a-node-goes-on-asking.md) and [HT1](bug-HT1-two-memories-that-have-parted.md). The order stays, since it decides which history the node expects and saves.

**Test.** `feed.TestANodeHeedsAMemoryOfASiblingHistory`, `TestARivalLastsUntilAnotherHistoryCommits`.

**Cost.** A stale memory can stop a node that has missed a change of history, as it does a new one ([HT2](bug-HT2-a-stale-memory-stops-a-new-node.md)). A node that has served a log before it was told of a loss also refuses the latest folders if they are put back, since they lack that log.
