# SG2: A large backfill cannot be finished by a resend

**Found by:** a model that tested storage, on release 0.2.0.

**How it showed:** A request of 3,456,000 samples failed part of the way. Five resends each got 503, and 757,146 samples stayed missing.

**Cause:** Each sample that was there already cost a view, and a copy and a decoding of its whole chunk. That used up the request's time.

**Fix:** While comparisons go forward in one series, the writer reads a growing stretch of it at once, up to 1,024 steps or an hour. It grows only while most of what it reads is compared. Comparisons of histograms also keep their buffers.

**What failed:** Sizing a stretch by the last step alone. In a random order a step leaps over thousands of samples, and all were read: 1,512,412 floats for 4,000 comparisons. With histograms, `TestOneSeriesInAnyOrderIsStoredAndKnownAgain` had not ended after 132 s. It now takes under 3 s.

**Cost:** Nothing for samples that come in order. In `BenchmarkResend`, on a busy machine, a resent histogram takes 2.2 µs where it took 8 one by one. A float takes about 85 ns, and took 55 with the first stretches.

**Tests:** `TestResendsAreComparedAheadAndGetTheRightOutcomes` and `TestComparisonsInAnyOrderReadFewSamplesEach` in `internal/storage/samples`.
