# IX2: a standby's failed scrape ended a series early

**Showed.** In a story with three senders, a series ended a scrape before the elected sender said so.

**Cause.** The standby's marker was held. An election remembered only its latest stored marker, which was a third sender's, and too late to make the held one a duplicate.

**Fix.** It remembers the first after its last sample.

**Test.** `shard.TestAHeldMarkerYieldsToTheFirstThatIsStored`.
