# HX7: two quick moves are no revival

**Showed.** In one seed of 600, a store that a shard had left set its replica aside, although there was only one history.

**Cause.** The shard left its leader too, within a second. The store heard that from a third, and took the leader's last report for a revived group's.

**Fix.** A replica whose own log has dropped it is not revived.

**Test.** `replica.TestTwoQuickMovesAreNoRevival`.
