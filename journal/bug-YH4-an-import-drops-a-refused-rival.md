# YH4: an import drops a series that relabelling had refused

**Found by** a model that tested the fixes of the import and of retention.

**How it showed.** A rule dropped the only label that told two series apart, so the second was refused live. The import left out its 40 samples of that time, and said that the cluster had them.

**Cause.** The fix of UX2 let every series yield to whatever had its live labels.

**Fix.** The import finds the source's other series with those live labels, and a live sample stands for at most one of them. See [1211](1211-leave-out-the-time-of-a-relabelled-series.md).

**Cost.** The read of the source no longer selects by labels that the rules change. If the live samples are an HA twin's, nothing shows whose they are, so all rivals are stored and one counts twice. A rival of another metric is found only if that metric is among the 500 series that are compared at once.

**Test.** `TestAnImportKeepsTheSeriesThatRelabellingRefused`.
