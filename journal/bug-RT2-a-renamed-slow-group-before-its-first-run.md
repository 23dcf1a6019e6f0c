# RT2: until its first evaluation, a renamed slow group costs its late readers theirs

**Showed.** A group with an interval of 20 minutes was renamed. The stores then lost their quorum for a minute, and a group that reads it left that time out for good.

**Cause.** Since [VW3](bug-VW3-a-group-that-is-renamed-during-a-stop.md), a late reader takes all the time before a renamed group's first evaluation for a hole. It does not know when the old name stopped, nor whether an evaluation fell due since.

**Open.** There was no time. The new group would have to tell when the old one last ran, and at what interval, which no mark has. A wrong guess would record wrong values, where this leaves a hole.

**Test.** `rules.TestKnownARenamedSlowGroupCostsItsLateReaderNothing`.
