# BU3: an overload could pass for a pause, after which nothing was refused for 15 s

**Showed.** 2,000 clients sent queries that are costly to parse to a query node with two cores. The watcher of [BV4](essay-admission.md#waking-from-a-pause) did not get to run for 2.3 s, twice in 35 s.

**Cause.** It took any gap of 2 s between its own runs for a pause, though it waits for a core like any other goroutine.

**Fix.** The processor time that the process has used in the gap is taken off it.

**Test.** `admit.TestANodeThatWasTooBusyToLookHasNotBeenPaused`.

**Open.** A node from which other processes take 2 s of such a gap still counts as paused. That was seen with the same flood, on cores that it shared with other heavy work.
A stricter rule would miss real pauses of a busy node with many cores.
`admit.TestKnownAFloodOnSharedCoresIsNoPause` shows it.
