# E1: a zero threshold of NaN is refused, and read as 0

**Showed:** Each `rate` over two such histograms held a store's core for ever.

**Cause:** Prometheus's `Validate` lets the threshold pass, and its code then widens two zero buckets until their thresholds are equal.

**Fix:** `checkHistogram`, through which both remote writes, OTLP, backfills and rules go, refuses that sample alone with 400. The check is not in `write.ParseHistogram`, since stores run that on acknowledged entries. The storage's cursor reads a stored threshold that is not `>= 0` as 0.

**Test:** `ingest`: `TestHistogramsThatNoQueryCanTakeAreRefusedAlone`; `query/root`: `TestStoredHistogramsThatCannotBeEvaluatedAreHarmless`.

**Cost:** Prometheus takes these samples, and Fanout does not.
