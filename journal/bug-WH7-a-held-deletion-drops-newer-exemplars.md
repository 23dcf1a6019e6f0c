# WH7: a deletion that was cut off at its end dropped newer exemplars

- **Found by** a model that tested the fix of [VU1](bug-VU1-a-held-deletion-takes-newer-series.md). It was never released.
- **Showed.** Ten deletions were under way when their node was cut off for 30 s. The series were deleted elsewhere and written anew. After the cut, 3 of 10 had their exemplars.
- **Cause.** A deletion waits for the replicas' last confirmation until its timeout, and then has all nodes drop the exemplars that its selectors match.
- **Fix.** It does not if its work has taken 12 s. Each node then finds out which exemplars are older than their series, as one that was out of reach does.
- **Cost.** After such a deletion, the exemplars of series with no sample and the texts of queries stay until the purge, as with FB2.
- **Test.** `e2e.TestADeletionThatIsHeldUpLateKeepsNewerExemplars`.
