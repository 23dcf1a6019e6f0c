# WH2: a deletion that was held up forgot a newer HA target

- **Found by** a model that tested the fix of [VU1](bug-VU1-a-held-deletion-takes-newer-series.md). It was never released.
- **Showed.** The newer series was kept, but 7 samples of the standby's backlog were then stored between the elected sender's.
- **Cause.** The deletion had its targets forgotten before it learned that some of their series were to stay.
- **Fix.** It learns that first, from a survey that is bounded by its first ids, and then changes nothing.
- **Tests.** `e2e.TestADeletionThatHasWaitedKeepsNewerSeries` shows that nothing goes, and `ingest.TestADeletionThatWasHeldUpTakesNothingNewer` the refusal before the targets are forgotten.
