# GY1: after a recovery, a store set its sound copy aside and copied again

**Found** by a model that tested growth and repairs.

**Showed.** Under writes after `fanout recover`, the third store copied 150 MB, said that the recovery had written off its entries, and began again. In one run it did so 28 times.

**Cause.** Its snapshot was from before the fork. It applied the next entries without logging them, so its machine passed the fork while its log had not seen it. `obeyFork` took those for entries of the old history.

**Fix.** Only the log is judged if it was begun for that fork, which outlasts a restart, or if the last applied entry has one of the fork's terms.

**Cost.** None.

**Test.** `replica.TestACopyFromBeforeARecoveryIsKeptWhileItCatchesUp`.
