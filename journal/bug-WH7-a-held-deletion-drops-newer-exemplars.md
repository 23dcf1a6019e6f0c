# WH7: a deletion that was cut off at its end dropped newer exemplars

- **Found by** a model that tested the fix of [VU1](bug-VU1-a-held-deletion-takes-newer-series.md). It was never released.
- **Showed.** Ten deletions were under way when their node was cut off for 30 s. The series were deleted elsewhere and written anew. After the cut, 3 of 10 had their exemplars.
- **Cause.** A deletion waits for the replicas' last confirmation until its timeout, and then has all nodes drop the exemplars that its selectors match.
- **Fix.** From cluster version 3 on, if its work has taken 12 s, it drops only those that have no date ([XL1](bug-XL1-a-slow-deletion-keeps-undated-exemplars.md)). Each node finds out which of the others are older than their series, as one that was out of reach does. Until an upgrade is finished no exemplar has a date, so the bug stays until then, as a part of K24.
- **Cost.** After such a deletion, the exemplars of series with no sample stay until the purge, as with FB2.
- **Test.** `e2e.TestADeletionThatIsHeldUpLateKeepsNewerExemplars`.

Since [773](773-exemplars-live-in-their-series-shard.md), exemplars are in their series' shard, which ends this.
