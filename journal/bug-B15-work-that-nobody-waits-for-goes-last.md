# B15: an overload outlasted its cause

**Showed.** 10 s after two dashboards had closed, a panel of 2.8 s took 14.5 s.

**Cause.** A computation whose clients had gone kept its place in the queue, and on the stores.

**Fix.** Such work waits apart, at most 64 groups of a class. It leaves one group at a time when nothing else waits (nor, in a heavy class, runs), takes no place in the window, and has a ticket that is 18 s late. A new reader makes it wanted again. A node that no longer waits for a query's owner hangs up, so the owner knows.

**Test.** `overload.TestPanelsWhoseClientsHaveGoneHoldUpNobodyAndAreCachedAllTheSame`, `admit.TestUnwantedReadsGoLastUntilSomebodyFollowsThem`.

**Cost.** Such panels are cached later, and in a lasting overload not until somebody asks again. What had left for the stores before its client did runs on as it was. Where stores share cores, one such group for each query node still slows a new panel.
