# RL2: the series of many removed groups end early (open)

**Found by** a model that read the fix of [RF3](bug-RF3-removed-groups-stay-in-memory.md).

**Showed.** In a simulation, 50 groups were removed, whose series took over a third of the node's memory for requests. 40 got their stale markers before D29's two intervals and offset had passed.
The markers have the right timestamps. But a successor that is loaded over 15 s after the removal then begins after a gap.

**Cause.** A retirement keeps its series in memory while it waits, so it stops waiting when there is no room.

**What failed.** Such a retirement gave up, and left its series to the search for leftovers, which reads them from the stores when they are due. That passed the test.
But the search also needs memory for each group that it waits for. With 130 small groups and 1 MiB, none had ended when all were due, though all have without the change. A series that ends late is counted beside its successors, which is worse than a gap.

**Not tried.** To give up only the series, and let the search end early, would make the case rarer. To end it, the stores must keep when each group was removed, so that a wait needs no memory. That is a new format.

**Test.** `rules.TestKnownManyRemovedGroupsEndOnTime` is expected to fail.
