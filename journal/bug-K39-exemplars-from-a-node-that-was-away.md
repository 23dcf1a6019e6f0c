# K39: deleted exemplars come back from a query node that was away

**Found by** the developers of 0.2.0, by reasoning. It stays open.

**How it shows.** A node is paused while a series is deleted and written again. If it never gets the call, or the new samples lie beyond the deletion's `end`, it then shows the old series' exemplars.

**Cause.** It can ask the stores only whether the series exists, and not whether that is the one that the exemplar came with.

**Why it stays.** Dropping all exemplars of a node that has missed a deletion would take other tenants'. A fix needs each series' id in receipts and look-ups, or exemplars in the log, as [K24](bug-K24-exemplars-are-lost-at-a-restart.md) does. Neither was tried.

A write or a deletion that is under way also shows on some shards before others. Each shard has a log of its own, and the promises allow that.

**Test.** `e2e.TestKnownDeletedExemplarsDoNotComeBackFromANodeThatWasAway`.
