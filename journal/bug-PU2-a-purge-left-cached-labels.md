# PU2: a purge left cached labels that no deletion had found

**Found by** a model that followed a lead about expired series.

**How it showed.** A cache file had a label of which no series was stored. A deletion and a purge got 204, and the file stayed. The test plants the label by a query's text, and not by waiting for expiry.

**Cause.** That of [FB2](bug-FB2-a-paused-node-keeps-exemplars-without-a-series.md). Files went by the last deletion's stamp, and a deletion that finds nothing leaves none.

**Fix.** A purge has each running query node delete the files from before the purge's own stamp. A node that is stopped meanwhile still goes only by deletions, as the manual says.

**Cost.** Any purge empties the caches on disk, as any deletion does. Those in memory stay.

**Test.** `e2e.TestAPurgeTakesCachedLabelsThatNoDeletionFinds`.
