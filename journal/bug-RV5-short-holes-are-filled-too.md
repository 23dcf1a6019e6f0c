# RV5: a slow group lost a few evaluations after an outage

**Showed.** After an outage of 3 minutes, a group that takes 48 s of each minute had a hole of 2 minutes for good. One whose queries were slow in a hole missed current evaluations.

**Cause.** A gap that readers can bridge was not noted, so it was not filled. And filling takes up to three queries, which could make the group so late that it skipped.

**Fix.** After an outage the first gap is noted, however short, and filled, though readers still bridge a short one. A group makes up for the time that filling took.

**Test.** `rules.TestASlowGroupMakesUpForAShortOutage`, `TestFillingAHoleCostsNoEvaluation`, `TestHolesAreFilledWithWhatWasLeftOut`.

**Cost.** Hellos have one more field. A group that misses more while its hole is open is taken to be merely slow, and as in Prometheus those stay missed.
