# WH1: a deletion that was cut off between two steps took newer series

- **Found by** a model that tested the fix of [VU1](bug-VU1-a-held-deletion-takes-newer-series.md). It was never released.
- **Showed.** The query node was cut off for 30 s after its roll call. The resend got 204 elsewhere, and the series were written anew. After the cut, 0 of 10 were left.
- **Cause.** A deletion counted as held up only if a step had failed. Its calls about samples that are set aside were repeated silently, for the whole timeout.
- **Fix.** Any 8 s count, each of those calls has 12 s, and the time is looked at before each that erases.
- **Test.** `ingest.TestADeletionThatWasHeldUpTakesNothingNewer`.
