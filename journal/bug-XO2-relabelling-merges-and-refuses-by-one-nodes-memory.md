# XO2: Relabelling merged and refused series by one query node's memory

This is also UX1, UL9, XO5, XO6 and XO7.

**Found by** a model that tried other programs' files, and one that moved in from Mimir.

**How it showed.** A changed series landed in an unchanged one, and `increase` gave 1,053,168 for 300. A replaced pod's series got 400 for 5 minutes: if another query node had seen the marker, if the old series was an unchanged one, or if the marker was a histogram's.

**Cause.** Each query node judged by what it had been sent. It remembered no unchanged series, took an unchanged series' marker for a sign of life, and knew only the markers of floats.

**Fix.** [The shard judges](1190-let-a-series-have-tenures.md), from cluster version 5. Until then the claims go on, and know both kinds of marker.

**Tests:** `TestRelabellingMergesNoSeriesThatAreSentAtOnce` in `internal/store/shard` and in `internal/ingest/decode`, `TestStoredSamplesOfRelabelledSeriesNeverOverlap`, and `TestAChangedSeriesGoesOnFromSamplesOfUnknownOrigin`.
