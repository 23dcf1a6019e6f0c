# H8: expiry kept a clock that had been corrected

**Showed.** After a restart with clocks 12 hours ahead, and their correction, samples inside retention stayed hidden.

**Cause.** The shard's clock never moves back, and expiry went by it alone.

**Fix.** Age goes by the earlier of the stamp and the median wall clock. The day before deletion passes only as fast as the slower of the two.

**Test.** `shard.TestAShardsClockThatIsAheadExpiresNothing`, `TestJumpsOfTheShardsClockDoNotShortenTheDayOfGrace`.

**Cost.** Slow wall clocks keep samples longer. The shard's state has three more fields.
