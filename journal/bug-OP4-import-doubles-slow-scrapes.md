# OP4: The import doubles a pair's jobs that are scraped rarely

**Found by:** a model that tested the operator's tools, on release 0.2.0.

**How it showed:** A sum over a job that was scraped every 15 minutes was 480, and 240 in either replica.

**Cause:** Intervals, and the margins around each day, were capped at five minutes.

**Fix:** The interval follows from the samples. `up` is read with a margin of two intervals, up to two days, and other series with one of an hour. The check for two unrelated senders goes by their interval too.

**Cost:** About a twelfth more is read, by the width of the margins.

**Test:** `TestAnImportDoublesNoSlowScrape` in `test/e2e/import_replicas_test.go`.
