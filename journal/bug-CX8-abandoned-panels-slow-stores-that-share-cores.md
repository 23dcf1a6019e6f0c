# CX8: abandoned panels slow stores that share cores (open)

**Showed.** With three stores on two cores, 10 s after two dashboards had closed, a panel of 1.4 s took 2.9 s. The stores were busy for 44 s.

**Cause.** Since [B15](essay-admission.md#work-that-nobody-waits-for) such work goes last, and one group at a time. But it still runs, for the cache, and the kernel shares the cores evenly between the stores.

**Fix.** None was tried. A new panel goes to another zone, which is right wherever zones have their own cores. To stop the other computation for it would throw away its work there too, and break P36.

**Test.** `overload.TestKnownAbandonedPanelsSlowNobodyOnStoresThatShareCores`.
