# Q3: a store whose reads hung was never hedged

**Showed.** It answered pings, and 3 of 3 small panels got no answer in 20 s beside two idle replicas.

**Cause.** A store that answers pings was hedged only once half of the shards were done.

**Fix.** A store says in its reports that a read has waited a second for the disk. It is then asked last, and hedged at no charge by one that does not say so. After 5 s it is not ready. A store that hangs without knowing is hedged after 2 to 20 s, by class, from a credit of its own.

**Test.** `scatter.TestAZoneWhoseReadsHangIsHedgedInEveryClass`, `TestAStoreThatSaysItIsStuckIsHedgedAtOnce`, `TestStoresThatAreAllStuckAreNotHedgedForThat`.

**Cost.** A job that rightly takes over 20 s on a store runs twice, while the credit lasts. Reports have one more flag.
