# D1: a lookup verifies what it reads, and replicas compare their ids

**Showed.** One flipped bit in a running leader's index gave a series a second id. Its followers then stored acknowledged samples under other labels, and the repair copied that over the leader.

**Cause.** The index was verified only when it was opened. Entries name series by id, and nothing checked that replicas agree on ids.

**Fix.** A segment stores each digest mixed with its id, so a hit proves itself on the values that it has loaded. A miss is repeated on verified copies of the sectors. A merge proves each series by its digest.
Each span has its own check. So none of these can be misled by a misread that does not repeat.
Each entry with records carries a hash of its leader's numbering (`shard/lineage.go`). A replica that has another stores nothing of it, and is replaced.

**Test.** `TestADamagedIndexGivesNoSeriesAnotherID`, `TestAMergeOfTheIndexBelievesNoMisread`, `TestALeaderLogsNoDamagedID`, `TestAReplicaWhoseIDsDifferStoresNothingByThem`, `TestBitsThatFlipUnderARunningStoreChangeNoAnswerAndNoPeer`.

**Cost.** New formats of the index, spans, entries and checkpoints. About 10 bytes an entry, and 4 bytes a series on disk. Times are in [D2](bug-D2-each-read-verifies-its-sectors.md).
If a leader alone numbered series wrongly and then restarted, no replica would agree with its entries, and the shard would stop rather than go on.
