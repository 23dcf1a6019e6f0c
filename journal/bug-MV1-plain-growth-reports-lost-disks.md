# MV1: plain growth reports two lost disks

**Found by** a developer who sent backfills during `fanout resize`, without trying them again. A model that tested growth saw it in the logs too.

**How it showed.** For a moment, a new store said "two disks of shard 2 are gone", and advised `fanout recover`. That reached its log and the 503s of backfills and deletions. No disk was lost.

**Cause.** Two empty replicas that hear each other before any holder count as two lost logs. That keeps them from starting, which is right, but it proves no loss.

**Fix.** A replica that has heard only from empty ones, in a cluster with other stores, says that the shard has yet to come. A store that has the shard's data still reports a loss, and so does any that hears it.

**Test.** `replica.TestNewStoresReportNoLossOfAShardThatIsYetToCome`.
