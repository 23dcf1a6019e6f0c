# B20: a mild surge of very heavy queries is answered late (open)

**Found by** a model that tested overloads. [206](206-refuse-by-one-rule.md#what-failed) mended it in part.

**Showed.** At 1.5 times the capacity, timely answers are 75 to 90% of the capacity. Four seeds of twelve are under the 85% that is promised.

**Cause.** A queue of under 20 reads may be a dashboard, which ends by itself, and so may wait for 20 s. A mild surge looks the same at first.

**Tried.** A bound of 8 s for any read behind another client's. The seeds gave 80 to 95%, with the same four under the limit, and `admit.TestTheBoundIsLongForADashboardAndShortInAnOverload` failed.

**Test.** `overload.TestKnownAMildSurgeLeavesGoodputAtTheCapacityOnEverySeed`.
