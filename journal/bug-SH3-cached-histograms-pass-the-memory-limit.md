# SH3: cached sums of histograms took a query node past its memory limit

**Found by** a model that tested caches and shared work.

**Showed.** One client opened panels of `histogram_quantile` over sums of rates. A node of 256 MiB reached 474 MiB, while `fanout_cache_bytes` said 62.

**Cause.** A finished sum had room for all its slots, of which a rate leaves most empty. Prometheus's `FloatHistogram.Size` goes by lengths, so a point counted about 200 bytes and held 1,300.

**Fix.** Whatever keeps a histogram without copying it counts it by `steps.HistogramSize`, which goes by capacities. A finished sum just fits.

**Test.** `cache.TestAFullCacheHoldsWhatItCounts` fills a cache with each of nine kinds of entry, and weighs the live heap. Such histograms held 6.6 times their count.

**Cost.** One more copy of a sum's occupied buckets, which was not timed.
