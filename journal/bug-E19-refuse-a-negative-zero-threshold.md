# E19: a negative zero threshold is refused, and read as 0

**Showed:** One such histogram made `sum` of its metric a 500.

**Cause:** It was stored, but a partial with that threshold counts as malformed.

**Fix:** As for E1.

**Test:** `ingest`: `TestHistogramsThatNoQueryCanTakeAreRefusedAlone`; `query/root`: `TestStoredHistogramsThatCannotBeEvaluatedAreHarmless`.
