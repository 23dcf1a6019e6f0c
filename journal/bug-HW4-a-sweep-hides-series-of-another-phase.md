# HW4: a handover hides series that are out of step with their target (open)

- **Found by** a model that tested HA pairs with real senders.
- **Showed.** Twelve rule groups record one name, or series have their own timestamps. At a handover their sum fell from 12 to between 2 and 6, for about 30 s. 0.2.0 does the same.
- **Cause,** by reading. The sweep takes the new turn's first timestamp for a whole scrape, and runs 10 s later, before those series' next samples.
- **Why it is open.** An attempt to spare such series was not finished: 50 of its 72 cases still failed, against 58 before.
  A second attempt had every handover's sweep wait for the new holder's next scrape. The 247 hidden seconds of the test below went, but a replaced series then showed beside its successor (`TestATakeoverNeverShowsTwoVersions`).
  So it takes two sweeps, of which the first spares series that are out of step. Those would count beside their successors until the second.
- **Test.** `TestKnownASweepHidesNoSeriesThatHasItsOwnTimes` in `internal/ingest` shows it.

This went with the design that caused it. Cluster version 4 stores every sender's samples, and merges them when reading: see [700](700-the-rule-for-ha-groups.md) and [710](710-every-shard-gets-every-pulse.md).
