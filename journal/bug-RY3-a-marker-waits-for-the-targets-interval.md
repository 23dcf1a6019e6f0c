# RY3: a standby's failed scrape cut a hole into a new series

**Showed.** In 1 of 1,600 stories of `TestAGroupReadsAsItsBestSender` (`-ha.pairs 40`), a healthy series at one scrape a minute was absent for 57 s.

**Cause.** The standby's stale marker came before the series had shown its interval. So it was held for 60 s only, and stored just before the elected sender's next sample arrived.

**Fix.** Until a series knows its interval, a marker is held by its target's.

**Test.** `shard.TestAStandbysFailedScrapeCutsNoHoleIntoANewSeries`.
