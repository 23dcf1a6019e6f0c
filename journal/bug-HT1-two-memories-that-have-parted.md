# HT1: a new query node followed one that had missed a loss

**Showed.** Two old disks lost 50 writes. One query node refused the shard, and another had been down and served it. A new one beside both answered 200 without those writes in 2 of 6 starts. Now it does in none.

**Cause.** Of two memories that had parted, it took the first and dropped the other.

**Fix.** It keeps both until it goes by a log, and recalls whichever a replica lacks.

**Test.** `feed.TestANewNodeRefusesALossWhicheverMemoryComesFirst`.

**Cost.** [HT2](bug-HT2-a-stale-memory-stops-a-new-node.md) no longer depends on who answers first. Beside a query node that uses a revived group, a new one refused the sound shard in 6 of 6 starts, and before in none of 6.
