# K39: deleted exemplars came back from a query node that was away

**Found by** the developers of 0.2.0, by reasoning. A model that tested deletions suspected the second case.

**How it showed.** A node was paused while a series was deleted and written again, and then showed the old series' exemplars. So did a node that had held a request with only exemplars across the deletion.

**Cause.** A node could ask the stores only whether the series exists. And a request without samples for a shard never met that shard's fence.

**Fix.** Each exemplar is dated by a receipt of its shard, under cluster version 3. [Entry 465](465-an-exemplar-knows-which-series-it-came-with.md) has the options and the cost.

A write or a deletion that is under way still shows on some shards before others. Each shard has a log of its own, and the promises allow that.

**Tests.** `e2e.TestDeletedExemplarsDoNotComeBackFromANodeThatWasAway`, `ingest.TestANodeThatIsNotToldDropsJustTheDeletedExemplars` and `TestAWriteFromBeforeADeletionLeavesNoExemplar`.
