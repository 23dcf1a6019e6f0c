# YH2: An old cluster's partial restore shows (open in part)

**Found by** a model that tried to break the fix of [XP1](bug-XP1-the-finish-hides-imported-history.md), which had brought it.

**How it showed.** A cluster from 0.3.0 had one shard restored under version 4, and a backfill into the hours that the other lacked. `8d057ec8` hid them. The new binary showed half of the series, with no warning.

**Cause.** Any backfill into such hours was taken to explain the difference.

**Fix.** It does so only at version 3. At version 4 the hours of a partly restored cluster stay hidden, with their warning and its remedy, even if a guess was the cause.

**What is left.** If every shard has been restored at some time, a difference is still taken for a guess, since that is XP1's own case. The time of the rise to version 4 would tell them apart, but no shard has saved it. Such a cluster is rarer than one that was restored whole and has imported history, so the fix stays.

**Tests:** `TestOnlyEvidenceOfAPartialRestoreHidesHoursOfAnOldCluster`, and `TestKnownAnOldClustersPartialRestoreIsNoticedAfterAWholeOne`.
