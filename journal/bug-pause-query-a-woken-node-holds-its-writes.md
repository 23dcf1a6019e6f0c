# pause-query: a node that woke to a pile of reads held its writes

**Found by** CI, in the fault `pause-query` with the race detector.

**How it showed.** Writes to a query node that had been paused took up to 6 s, and ended only when the pile of reads did.

**Cause.** Hundreds of reads waited for the feed's mutex, and each poll and batch of writes waited behind them several times.

**Fix.** Reads share the building of a view, and otherwise wait apart. The pile then made the node serve stale steps as in an overload, which it no longer does while it wakes. [1261](1261-keep-reads-from-the-feeds-lock.md) has the trace and the runs.

**Cost.** An allocation for each view that is too old, and a second lock for a strong read.

**Tests.** `feed.TestAPileOfReadsWaitsApartFromPollsAndWrites` and `admit.TestThePileOfAPauseExcusesNoStaleStep`.
