# E20: a bucket beyond the range of a float is refused

**Showed:** Buckets 2^31 apart made `h - h offset 20s` a 500.

**Cause:** The offset of a span overflowed, and the next node took the result for a malformed message.

**Fix:** `checkHistogram` refuses an index beyond ±2^20; the least float's bucket in the finest schema is about -275,000. Stored ones stay as they are. A query whose arithmetic overflows on them gets 422 (`steps.CheckSpans`), where Prometheus returns nonsense or panics.

**Test:** `ingest`: `TestHistogramsThatNoQueryCanTakeAreRefusedAlone`; `query/root`: `TestStoredHistogramsThatCannotBeEvaluatedAreHarmless`.
