# HS2: a memory of a sibling history hides a loss

**Showed.** A shard is restored twice from one backup, and then two old disks lose writes. A query node that has missed the second restore serves without them, if those that remember them began after it. So may a new node that asks it first.

**Cause.** Neither history descends from the other, and no node has left one for the other. So neither memory is later ([HS1](bug-HS1-a-memory-is-later-than-its-ancestors.md)), and the node keeps its own.

**Open,** for lack of time. A node could keep such a memory until the stores show which history runs, and then hold them to it.

**Test.** `feed.TestKnownANodeHeedsAMemoryOfASiblingHistory`, expected to fail.
