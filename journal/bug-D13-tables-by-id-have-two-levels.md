# D13: tables by id have two levels

**Showed.** After 500 million ids, all forgotten, a shard took 298 MiB of heap for ten series.

**Cause.** Tables and sets were flat arrays up to the highest id.

**Fix.** A table has a second level, a set keeps only its groups that have members, and elections are in a map of pages. The same shard now keeps under 4 MiB.

**Test.** `TestForgottenIDsTakeNoMemory`, `TestElectionsTakeNoMemoryForIDsThatHaveNone`.
