# XT5: many silent groups stall every write (open)

**Found by** a model that tested HA pairs.

**How it shows.** 9,000 groups, from an exporter's label `cluster`, fall silent or are deleted. Another sender's writes stopped for 8 to 14 s on a busy machine, against 0.1 s, and some failed.
Later, groups that fell silent stopped writes for only 0.4 and 0.6 s, for a reason that was not traced. Deleting them still stopped writes for 7.8 s.

**Cause.** `tidyGroups` and `turnsPart.erase` call `HasCopies` for each group inside `Apply`, and each call selects by a regular expression.

**Proposed fix, not tried for lack of time.** Find the groups that have copies in one pass.

**Test, expected to fail.** `shard.TestKnownADeletionSelectsNoMoreOftenForManyHAGroups` counts a deletion's allocations.
