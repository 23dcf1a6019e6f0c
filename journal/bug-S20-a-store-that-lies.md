# S20: a store that lies is believed (open)

**Showed.** A store that sends a false answer in a well-formed message changes the query's result.

**Cause.** A query asks one replica of each shard, and Raft trusts its members.

**Why it stays.** No fix is possible with three replicas: agreement despite one liar takes four. Asking all three would not do either. A write is acknowledged by two, and if one of those denies it, the reader sees two against one, just as if one had made it up. Damage is another matter, and checksums find it.

**Test.** `TestKnownAStoreThatLiesIsNotBelieved`.
