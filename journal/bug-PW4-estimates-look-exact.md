# PW4: estimates look exact (open)

**Found by** a model that tried the web page in Chromium.

**How it shows.** With `--query-memory-limit 256MiB` and 150,000 series of five unique labels, the list of labels shows 159,268 values, and no warning.

**Cause.** `load` in views/series.js drops the API's warnings, for metrics and jobs too.

**Proposed fix, not tried for lack of time.** Return them with the data.

**Test, expected to fail.** `e2e.TestKnownThePageSaysThatACountIsAnEstimate`.
