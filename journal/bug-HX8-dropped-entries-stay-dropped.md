# HX8: entries that a cut has dropped are not replayed

**Showed.** In one seed of the simulation, a restart erased a sound log. Beside one bad disk, the shard then said that two were gone, and stopped.

**Cause.** A catch-up had cut the log to a state that its uncommitted entries did not follow. The segment with the first of those was deleted, and replay took the rest for a log whose start is missing.

**Fix.** Entries of an earlier term than the base's cannot follow it, so replay drops them too.

**Test.** `replica.TestEntriesThatACutHasDroppedAreNotReplayed`.

**What stays.** Dropped entries of a later term than the base's are still replayed, until the replica has written one more. After a gap they look like a log without its start, which is erased and refilled from its peers.
With no gap they come back, uncommitted, until a leader overwrites them. A mend needs a record that says "drop all", which was not tried. `replica.TestKnownDroppedEntriesOfALaterTermAreNotReplayed` is expected to fail.
