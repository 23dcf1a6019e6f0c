# HX8: entries that a cut has dropped are not replayed

**Showed.** In one seed of the simulation, a restart erased a sound log. Beside one bad disk, the shard then said that two were gone, and stopped.

**Cause.** A catch-up had cut the log to a state that its uncommitted entries did not follow. The segment with the first of those was deleted, and replay took the rest for a log whose start is missing.

**Fix.** Nothing in a base tells such entries from those that follow it: a first fix went by their terms, and missed those of a later one. So a log that has no entries writes a record that says so, before its state.

**Test.** `replica.TestEntriesThatACutHasDroppedAreNotReplayed`.

**Cost.** The log's format is 4. Three bytes with each state of a log without entries.
