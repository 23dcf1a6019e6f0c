# DX10: a leader that has met damage makes no entry

**Showed.** In a test: after damage had been found, and until the replica's group heard of it, the leader still made entries.

**Cause.** If an `Apply` had met that damage, it may have numbered series as no other replica does. An entry with that numbering is refused by every replica, and by its author after a restart, so the shard would stop.

**Fix.** `prepare` verifies its view. An `Apply` reports damage before it shows a new numbering, so no misread can get into one.

**Test.** `TestALeaderThatHasMetDamageMakesNoEntry`.
