# OH1: A histogram whose spans have no bucket fails some queries (open)

**Found by:** a model that tested storage, as a lead, on release 0.2.0. A developer narrowed it down.

**How it showed:** `rate`, `delta`, `idelta`, `sum_over_time`, `avg_over_time`, `+` and `-` get 422, "index out of range [0] with length 0". `sum` and `avg` are right. No node dies.

**Cause:** Prometheus's `addBuckets` and `kahanAddBuckets` take the first span to have a bucket. Fanout leaves odd histograms to that code, so as to give Prometheus's answer, and Prometheus fails on the same queries.

**Why it is open:** P6 wants Prometheus's errors too, and the fix that was tried changes answers.

**Failed attempt:** The cursor left out empty spans as a query read them. All seven queries then gave the tidy histogram's answer, but `kernel.FuzzHistogramFuncs`, which compares with Prometheus, failed.
Prometheus does not always fail on an empty span: after one, it added buckets of 1 and 2 into a single bucket of 3. So the change alters 200s of `rate` and `+`, and needs a new version of the evaluator.
Stores of 0.2.0 would then decline every `rate` during the upgrade, and a large one would fail while its release lacks a replica.

**Test:** `TestKnownSpansWithoutBucketsChangeNoAnswer` in `test/e2e`.

What is left is **no bug** ([733](733-check-the-verdicts-on-open-bugs.md)), so no test is expected to fail for it any more.
