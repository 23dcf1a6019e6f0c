# OH1: A histogram whose spans have no bucket fails some queries (open)

**Found by:** a model that tested storage, as a lead, on release 0.2.0. A developer narrowed it down.

**How it showed:** `rate`, `delta`, `idelta`, `sum_over_time`, `avg_over_time`, `+` and `-` get 422, "index out of range [0] with length 0". `sum` and `avg` are right. No node dies.

**Cause:** Prometheus's `addBuckets` and `kahanAddBuckets` take the first span to have a bucket. Fanout leaves odd histograms to that code, so as to give Prometheus's answer, and Prometheus fails on the same queries.

**Why it is open:** No fix has been tried. Leaving out empty spans as a query reads them would mend it, under a new version of the evaluator.

**Test:** `TestKnownSpansWithoutBucketsChangeNoAnswer` in `test/e2e`.
