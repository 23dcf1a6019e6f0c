# YZ4: An import mixed up two merged series wherever their values were equal

**Found by** a model that tried to break the fix of YH4.

**How it showed.** Relabelling merged two counters that were equal at every other scrape. The import stored 50 of the refused one's 80 samples, and the other's a second time. An increase of 799 read 1,200.

**Cause.** A live sample that both had was taken to stand for the one that sorts first.

**Fix.** It stands for the one that has more of the live samples.

**Test:** `TestALiveSampleThatTwoSeriesHaveStandsForTheOneThatHasTheOthers`.
