# RF3: removed rule groups took a node past its memory limit

**Found** by a model that checked clients' records against the promises.

**Showed.** A group of 300 alerts was posted and deleted, each time under a new name. A node of 256 MiB reached 386 MiB after 81 groups (P5, P29).

**Cause.** A removed group waits two intervals before it ends its series, and kept its parsed rules meanwhile. The loader had given their room to others.
A retirement also kept the rules of a successor that was removed in turn, and waited an hour for it once for each rule. The search for leftovers kept each removed group's marks without a charge.
And though the waiting series were charged, only the pool bounded them: in a test, no new group recorded after 45 had been removed.

**Fix.** A retirement keeps names and ids only, waits once for each successor, and is charged for its goroutine and its rules' keys too. The same load peaked at 110 MiB after 100 groups.
While retirements take over a third of the pool, which is what all groups may keep, they wait only as long as a handover for a successor that is not loaded. They still wait for one that is. To refuse instead is not possible, since a removal from a file cannot be refused.

**Cost.** Beyond that third, stale markers are written sooner than D29's two intervals, with the same timestamps. A group that is then deleted, and posted under another name later than a handover, has a gap between the two. That is [RL2](bug-RL2-many-removed-groups-end-early.md).

**Tests.** `rules.TestARetirementKeepsNoRemovedRules` and `TestRetirementsKeepToTheirShare`.
