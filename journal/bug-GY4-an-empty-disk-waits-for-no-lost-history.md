# GY4: an empty disk does not wait for a history that is gone

**Showed.** In one seed in a hundred of the operators' simulation, an empty replica said for good that its shard "has a second history", although no store had one any more. The shard stayed on two voters, or never finished a move.

**Cause.** It belongs to the first history that it hears of, and gave way only to two of that history's holders. After a move, those are other stores.

**Fix.** A replica without a log also gives way if two holders of the other history run it.

**Test.** `replica.TestAnEmptyDiskDoesNotWaitForAHistoryThatIsGone`, `TestOperatorsLoseNothingAmongMovesAndPowerCuts`.
