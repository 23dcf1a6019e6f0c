# OU7: Resent exemplars crowded out the rest

**Found by:** a model that tested what Fanout assumes of other programs, on release 0.2.0.

**How it showed:** Ten OTLP histograms repeated 16 exemplars each for an hour. A read gave 10 of the 160, all of one bucket.

**Cause:** A new exemplar was compared only with its series' last 8. Thinning then took every nth, for a power of two, which kept step with the buckets.

**Fix:** A table keeps a digest of each exemplar. Thinning takes another place from each run of n.

**Cost:** 32 bytes more for each exemplar, so a table holds up to a fifth fewer.

**Test:** `TestResentExemplarsAreKeptOnce` and `TestThinningLeavesSomeOfEveryBucket` in `internal/ingest/exemplars`.
