# B20: a mild surge of very heavy queries is answered late (open)

**Found by** a model that tested overloads. [206](206-refuse-by-one-rule.md#what-failed) mended it in part.

**Showed.** At 1.5 times the capacity, timely answers are 75 to 90% of the capacity. Four seeds of twelve are under the 85% that is promised.

**Cause.** A queue of under 20 reads may be a dashboard, which ends by itself, and so may wait for 20 s. A mild surge looks the same at first.

**Tried.** A bound of 8 s for any read behind another client's. The seeds gave 80 to 95%, with the same four under the limit, and `admit.TestTheBoundIsLongForADashboardAndShortInAnOverload` failed.

Three more, each on the twelve seeds:

| Change | Timely answers | Seeds under 85% |
| --- | --- | --- |
| A lane that has rested keeps its pace and its overload | 70 to 95% | 4 |
| The expected wait leaves out what the running read has done | 50 to 75% | 12 |
| Both, and the bound is 10 s less a read's own time | 35 to 65% | 12 |

The four seeds that fail have three to five late answers in a minute. Each query node knows only its own queue, so whatever lets more in makes more late.

**Test.** `overload.TestKnownAMildSurgeLeavesGoodputAtTheCapacityOnEverySeed`.
