# FB2: a paused node keeps deleted exemplars whose series has no sample (open)

**Found by** a model that tested the fixes of purges.

**How it showed.** A query node was paused during a deletion. After the purge's 204, it still had an exemplar of that series, on its disk and in answers.

**Cause.** The node misses the call that drops exemplars. A deletion that finds no stored series moves no stamp, so the node sees no reason to sweep.

**Why it is open.** No fix was tried yet. A purge could force a sweep.

**Test.** `e2e.TestKnownAPausedNodeDropsDeletedExemplarsWithoutASeries`.
