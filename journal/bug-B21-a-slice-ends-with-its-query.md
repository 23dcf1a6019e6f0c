# B21: a slice ends with its query, but is not preempted

**Showed:** One series over a very long range, or a slow selection, held a store's core until it ended, whatever became of its query.

**Cause:** A stored series went to its kernel in one piece, and a selection never looked at the context.

**Fix:** Functions that read each window whole now take a stored series a few windows at a time, by a bound on the samples in a window. Selections stop too ([B5](bug-B5-selections-stop-with-their-context.md)).

**Still open:** while its query lives, such a slice keeps its worker. A worker that overruns is replaced, but only 64 times, so more such reads at once hold up rules until they time out. Two ways out were weighed and not tried. Without the limit of 64, they would crowd out Raft's goroutines. A selection that overruns could be sent back as too heavy for its class, but a clock would then misjudge ordinary reads on a starved machine. The sound fix is a price for matchers, or a selection that can be resumed.

**Test:** `query/root`: `TestWorkStopsWithItsContext`. `sched`: `TestKnownARulePassesAnyNumberOfSlicesThatOverrun` for what is open.

**Cost:** One more pass over the headers of a series' runs, for those functions.
