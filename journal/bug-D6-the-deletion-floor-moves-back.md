# D6: the deletion floor moves back with retention

**Showed.** On a cluster that was a day old, retention was raised to a year. Backfill that was 32 days old still got 400.

**Cause.** The time before which samples are deleted never moved back.

**Fix.** It follows a raised retention at once. Replicas differ in which deleted samples their files still have, so the DB goes on hiding those until a backfill needs that time.
Then `DB.Reopen` runs, at the same entry on every replica: a flush, a rewrite of each block that straddles the old floor, and spans that begin with a sample that exists.

**Test.** `TestRaisedRetentionTakesHistoryAndBringsBackNothingThatWasDeleted`.

**Cost.** That one backfill holds up the shard's writes for as long as it takes to compact a day. If one shard had just deleted an hour that another had not, a raised retention shows that hour of the other.
