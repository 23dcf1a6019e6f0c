# YH1, YH3: an import's own stale markers

**Found by** a model that tested the fixes of the import and of retention.

**How it showed.** With relabelling, a second import failed with a conflict in `up` (YH1). An import that ended just before the live samples began counted each changed series twice for 4.5 minutes (YH3).

**Cause.** The marker that ends a changed series lies where the source may have a sample, and the check of targets took it for another sender's. It was also cut off with all else beyond the part's span.

**Fix.** The checks for another sender pass over the markers of a changed series. A marker is sent by the part that has the sample before it, and samples from `--until` on do not put it off. See [1211](1211-leave-out-the-time-of-a-relabelled-series.md).

**Cost.** An import may store a marker up to 5 minutes after `--until`.

**Test.** `TestAnImportOfRelabelledTargetsCanBeRepeated` and `TestAnImportEndsARelabelledSeriesAfterItsOwnEnd`.
