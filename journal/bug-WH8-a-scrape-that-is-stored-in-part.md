# WH8: after a scrape that was stored in part, a state counted beside its successor

- **Found by** a model that tested HA pairs.
- **Showed.** The preferred sender was cut off for 30 to 45 s. One later scrape of the standby lacked its new state and its stale marker, and a state counted twice for 20 s, in 3 of 200 stories.
- **Cause.** That scrape had given way, within a takeover of the other sender's turn. So only its steady series were stored, to bridge their gap. The next was stored whole, and the sweep stood only where the standby went on.
- **Fix.** The sweep of [WH6](bug-WH6-an-upgrade-in-a-failed-handback.md) also stands before a whole scrape that follows such a one.
- **Test.** `TestAScrapeThatIsStoredInPartLeavesNoStateBesideItsSuccessor` in `internal/ingest`.
- **Cost.** One more sweep after a failed handback. It changes how an entry of cluster version 3 is applied.
