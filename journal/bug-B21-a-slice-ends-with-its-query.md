# B21: a slice ends with its query, and gives way if too many overrun

**Showed:** One series over a very long range, or a slow selection, held a store's core until it ended, whatever became of its query. Over 64 at once held up rules until they timed out.

**Cause:** A stored series went to its kernel in one piece, and a selection never looked at the context. A worker that overruns is replaced, but only 64 times, or they would crowd out Raft's goroutines.

**Fix:** Functions that read each window whole now take a stored series a few windows at a time, by a bound on the samples in a window. Selections stop too ([B5](bug-B5-selections-stop-with-their-context.md)).
A heavy read's worker was never replaced, so on two cores one such read held up all heavy rules. It now is after a second, for a read that has no worker.
When 64 have overrun and other reads wait, the one that has run longest is stopped, once that is a second. It fails as if memory were short, so it is asked again and the windows halve. An ordinary read that a clock misjudges is thus not lost.

**Test:** `query/root`: `TestWorkStopsWithItsContext`. `sched`: `TestARulePassesAnyNumberOfSlicesThatOverrun`, `TestAHeavyRulePassesHeavySlicesThatOverrun`.

**Cost:** One more pass over the headers of a series' runs, for those functions. In such a flood a rule still waits about a second for each 64 reads before it, and the slow reads try the other replicas too, and get their 429 late.
