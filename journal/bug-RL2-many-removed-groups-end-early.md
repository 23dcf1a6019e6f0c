# RL2: the series of many removed groups ended early

**Found by** a model that read the fix of [RF3](bug-RF3-removed-groups-stay-in-memory.md).

**Showed.** In a simulation, 50 groups were removed, whose series took over a third of the node's memory for requests. 40 got their stale markers before D29's two intervals and offset had passed.
The markers have the right timestamps. But a successor that is loaded over 15 s after the removal then begins after a gap.

**Cause.** A retirement keeps its series in memory while it waits, so it stops waiting when there is no room.

**What failed.** Such a retirement gave up, and left its series to the search for leftovers, which reads them from the stores when they are due. That passed the test.
But the search also needs memory for each group that it waits for. With 130 small groups and 1 MiB, none had ended when all were due, though all have without the change. A series that ends late is counted beside its successors, which is worse than a gap.

**Fix.** A retirement without room reads its series back by its rules' last marks, forgets those that it finds, and reads them again when they are due. It then takes about 4 KB. Retirements that still have their series give way first. None of the 50 groups ends early now.

**Cost.** Two more reads of each such rule's state.

**Still open.** If even those 4 KB each take over a third of the memory for requests, groups end early as before. With 512 MiB for requests, that is some 40,000 removed groups within two intervals and their offset.
To end that, the stores must keep when each group was removed, which is a new format. The fix of RF3 stays, since without it the node passes its memory limit.

**Tests.** `rules.TestManyRemovedGroupsEndOnTime` failed before. `TestARetirementWithoutRoomEndsOnlyWhatNoSuccessorGives` guards a rename. `TestKnownVeryManyRemovedGroupsEndOnTime`, with 130 groups and 1 MiB, is expected to fail.

The rest was fixed by [the record of rules](740-run-rules-from-one-record.md), and those tests now pass.
