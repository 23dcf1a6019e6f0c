# IX3: one stale marker cost a sender its grace for good

**Showed.** Nine minutes after one failed scrape, a standby took over because its sample came first, by 2 s.

**Cause.** The flag that a sender had failed lasted until a takeover.

**Fix.** It counts for four scrapes, and only for a standby that has seen the series all that time.

**Test.** `shard.TestOneFailedScrapeCostsNoGraceForGood`.
