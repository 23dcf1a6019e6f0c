# WH8: after a scrape that was stored in part, a state counted beside its successor (partly open)

- **Found by** a model that tested HA pairs.
- **Showed.** The preferred sender was cut off for 30 to 45 s. One later scrape of the standby lacked its new state and its stale marker, and a state counted twice for 20 s. Two more of 200 stories did so, where both senders had series of their own.
- **Cause.** That scrape had given way, within a takeover of the other sender's turn. So only its steady series were stored, to bridge their gap. The next was stored whole, and the sweep stood only where the standby went on.
- **Fix.** The sweep of [WH6](bug-WH6-an-upgrade-in-a-failed-handback.md) also stands before a whole scrape that follows such a one.
- **Second cause.** `prolong` also moved a turn to a scrape of which only the sender's own series were stored. `sweepAfterGivingWay` then armed nothing. That came with the fix of [HW5](bug-HW5-an-outage-in-a-handback-leaves-ended-series.md).
- **Second fix.** A turn is prolonged only to a scrape whose common series are stored, and that sweep is armed also if the turn reaches to the last such scrape.
- **What failed.** The first fix took any scrape with no other sender near for a whole one. An own series' sample is stored before the rest is due, so the sweep hid the steady series. And [WH5](bug-WH5-a-prolonged-turn-drops-an-heirs-first-samples.md)'s fix doubled a state while own series still prolonged a turn.
- **Numbers.** Of 600 random cuts of a pair with own series, 47 miscounted before. Now 8 do, all among those 47.
- **Open.** In those 8 the heir restarts in its handback, and a state counts twice for a scrape. In the one that was traced, the sweep spared a state for its sample in a scrape that the turn did not reach yet. To let own series prolong a turn again mends the 8, and breaks 3 stories that were right.
- **Test.** `TestOwnSeriesInAHandbackHideAndDoubleNothing`, `TestKnownAFailedHandbackBesideOwnSeriesDoublesNoState` and `TestAScrapeThatIsStoredInPartLeavesNoStateBesideItsSuccessor` in `internal/ingest`.
- **Cost.** One more sweep after a failed handback. It changes how an entry of cluster version 3 is applied.

This went with the design that caused it. Cluster version 4 stores every sender's samples, and merges them when reading: see [700](700-the-rule-for-ha-groups.md) and [710](710-every-shard-gets-every-pulse.md).
