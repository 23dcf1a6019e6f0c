# UX2: an import doubles relabelled series

**Found by** a model that moved a company in.

**How it showed.** A tenant dropped a label, began remote write, and imported its blocks. Sums were doubled for the whole overlap.

**Cause.** The import compared the source with the cluster only under the source's labels.

**Fix.** It reads the tenant's rules, and leaves a series out while the cluster has its relabelled form. See [1211](1211-leave-out-the-time-of-a-relabelled-series.md).

**Cost.** One more read for each 500 changed series and day, and another of the source where they overlap.

**Test.** `TestAnImportCountsARelabelledSeriesOnce` and `TestAStandbyFillsARelabelledSeriesHoleWithoutAGap`.
