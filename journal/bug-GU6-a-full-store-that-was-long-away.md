# GU6: a nearly full store that was long away needs an operator

**Showed.** It is the cost of GV4, and breaks P45. A store has no room for two copies of a shard, and was away for 32 changes of leader, or over a recovery.
No peer's trace shows its samples, so it sets them aside. It then lacks the room to fetch the shard, until the copy is deleted. `fanout status` says both.

**Argument.** To that store, peers that have forgotten its last leader look like peers that never had it. Deleting its samples regardless lost writes, which is worse. Longer traces would only move the limit.

**Test.** `shard.TestKnownATraceShowsAStoreThatWasLongAway`.
