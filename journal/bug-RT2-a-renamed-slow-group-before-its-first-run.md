# RT2: until its first evaluation, a renamed slow group costs its late readers theirs

**Showed.** A group with an interval of 20 minutes was renamed. The stores then lost their quorum for a minute, and a group that reads it left that time out for good.

**Cause.** Since [VW3](bug-VW3-a-group-that-is-renamed-during-a-stop.md), a late reader took all the time before a renamed group's first evaluation for a hole, though the renaming came before the outage.

**Fix.** The renamed group also says since when a node has had it. A reader that has been evaluated since then is late for another cause, and reads what it would have read on time.
That time is stored, and the group goes by it until its first evaluation. So if all query nodes stop before then, it makes up for the stop, as its readers do.
Going by when the reader is next due, and not by its last evaluation, was tried: a slow reader then recorded a wrong value.

**Test.** `rules.TestARenamedSlowGroupCostsItsLateReaderNothing`, `TestASlowReaderLeavesOutWhatARenamedGroupDoesNotMakeUpFor`, `TestARenamedSlowGroupCostsItsReaderNoStop`,
`TestAGroupThatIsRenamedBeforeAStopMakesUpForIt`, `TestAGroupThatComesBackDoesNotGoByItsEarlierBeginning`.

**Cost.** Hellos have one more field. A renamed group makes one more read and one more write when it begins.
