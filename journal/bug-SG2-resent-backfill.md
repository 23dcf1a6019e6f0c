# SG2: A large backfill cannot be finished by a resend

**Found by:** a model that tested storage, on release 0.2.0.

**How it showed:** A request of 3,456,000 samples failed part of the way. Five resends each got 503, and 757,146 samples stayed missing.

**Cause:** Each sample that was there already cost a view, and a copy and a decoding of its whole chunk. That used up the request's time.

**Fix:** While comparisons go forward in one series, the writer reads a growing stretch of it at once, up to 1,024 steps or an hour.

**What failed:** Comparing histograms by stretches too. `TestOneSeriesInAnyOrderIsStoredAndKnownAgain` then had not ended after 132 s, where it takes 23, so that was undone.

**Cost:** Nothing for samples that come in order. Native histograms are still compared one by one.

**Test:** `TestResendsAreComparedAheadAndGetTheRightOutcomes` in `internal/storage/samples`.
