# S11: a histogram was in conflict with itself

**Showed.** The manual's import stopped where native histograms overlapped remote write.

**Cause.** A chunk of Prometheus's pads a histogram with its neighbours' empty buckets, and the comparison saw the spans.

**Fix.** Histograms that differ are compared again without empty buckets. The first stays.

**Test.** `native.TestEmptyBucketsMakeNoConflict`.

**Cost.** Two copies, on a resend that differs.
