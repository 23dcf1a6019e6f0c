# CX3: a lost segment kept the log from being cut

**Showed.** With one closed segment deleted under a running store, its log grew until a restart. The fault `lost-files` found it.

**Cause.** Removing the oldest segment failed for ever, since it did not exist.

**Fix.** A file that is gone counts as removed.

**Test.** `wal.TestASegmentThatHasGoneMissingCanBeDropped`.
