# BQ2: a short-lived histogram that every step sees was priced as if few did

**Showed.** `sum by (id) (last_over_time(brief[3d:10m]))` was priced at 2.7 ms, and took about as long as it does over lasting series, at 124 ms. `predict_linear(brief[3d] @ 200000, 1)` was priced at an eighth.
So they ran as light reads, and could pass `--max-query-cpu`.

**Cause.** [BM2](bug-BM2-brief-histograms-priced-at-every-step.md) took the steps that see a series from the selector's own window, as it moves. A subquery's window is wider, and one with `@` does not move.

**Fix.** Above a subquery, and with `@`, every series of histograms counts at every step, as it did before BM2.

**Test.** `scan.TestASeriesIsPricedForTheTimeThatItIsSeen`.
