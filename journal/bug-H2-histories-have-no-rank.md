# H2: histories have ancestors and no rank, and what gives way keeps its files

**Showed.** After two rollbacks, one old disk erased both good logs: 100 of 100 writes were lost.

**Cause.** A fork's term came from the time of `fanout restore`. The later term won, and the loser was erased.

**Fix.** Each history has a random identity and a list of its ancestors. Replicas of different histories ignore each other, unless one only has to follow the other's fork. One gives way if two of its holders are in
histories that descend from its own, or run a related one, or if `fanout recover` chooses another. It first sets its samples and log aside, as a data folder that `fanout status` names.
The median of seeds, `trustedTime` and `missedAFork` are gone. This replaces the rule of [112](112-keep-two-histories-apart.md).

**Test.** `replica.TestRollbacksAreNotRankedByTheirRestores`, `TestOperatorsLoseNothing`, `store.TestTheManualsWayBackToACopy`. `TestSearch` fails if a replica drops a committed entry without setting it aside.

**Cost.** The log, the wire and backups have new formats. A copy takes the shard's room until an operator deletes it, and the replica fetches all files afresh. While the copy of the log is written, the store's other shards wait.
If all three stores restart, one of them with a disk of a sibling history, the shard waits for `fanout recover`: before, right clocks settled that.
