# GY4: a kill just after a deletion left its metadata

**Found by** a model that tested growth and deletions.

**How it showed.** The query node that had answered 204 was killed within 2 s. The metric's name and help stayed on all query nodes, and a repeat found no series to name it.

**Cause.** The node erased it only in memory, until its next periodic sync.

**Fix.** Before the 204, every query node in reach merges and saves the change.

**Cost.** A deletion that erases metadata waits up to 2 s longer for a silent query node. If a node dies before it answers, the repeat must name the metric.

**Test.** `e2e.TestDeletedMetadataStaysAwayWhenItsNodeIsKilled`.
