# Q16: a strong read could fail just after a fault

**Showed.** It was admitted, and not seen in 19,344 reads.

**Cause.** By reading: if the leader dies after giving a read index, its followers may lack that commit until the next election, and refused at once.

**Fix.** A strong read asks again for up to 4 s, while the view covers every shard.

**Test.** `query.TestAStrongReadTakesNoReplicaThatIsShortOfItsReadIndex`, which wanted a 503 for an index that was one tick away. It now wants the wait, and the 503 for one that stays out of reach.
