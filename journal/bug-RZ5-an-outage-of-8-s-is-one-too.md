# RZ5: after an outage of 8 s, a healthy pair changed hands

**Showed.** Two real Prometheus servers scraped every 5 s. After 3 of 9 outages of 8 s, the standby had the series for two scrapes, and a count of 12 read 9 to 13.

**Cause.** Takeovers were put off only after an outage of 10 s. But the elected sender's batch and its pause before the next try add up to 10 s more, and it is overdue after 15 s.

**Fix.** An outage counts from 7 s. The real pairs then kept their sender through 18 such outages.

**Test.** `shard.TestAHealthyPairKeepsItsSenderThroughAShortOutage`.

**Cost.** After such an outage, a standby that would take over gets 503 for 10 s.
