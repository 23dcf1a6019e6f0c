# DT1: a digest proves its file too

**Showed.** In tests, with a segment that another of the same layout had overwritten in place. A lookup gave the other file's id for a series, so its samples would be stored under other labels.
And if the segment was put back before a merge ended, the merged one had the other's labels, under sound checksums: what was left of [DU1](bug-DU1-a-merge-takes-no-series-of-another-file.md).

**Cause.** Both read unverified bytes, and believe a row whose digest fits its id. That held in any sound segment.

**Fix.** A stored digest is bound to the file's name as well. DU1's second pass over a merge's inputs is gone.

**Test.** `TestALookupFindsNoSeriesOfAFileThatOverwritesItsSegment`, `TestAMergeTakesNoSeriesOfAFileThatOverwritesItsInputForAWhile`.

**Cost.** Part of the format `fanout index 6`.
