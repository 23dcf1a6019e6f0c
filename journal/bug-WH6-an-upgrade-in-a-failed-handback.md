# WH6: an upgrade that was finished in a failed handback counted a state twice

- **Found by** a model that tested HA pairs.
- **Showed.** The preferred sender died in its handback, and the upgrade from 0.2.0 was finished 13 to 33 s later. A state counted twice for 5 to 25 s, in 14 of 36 stories. Neither release does so alone.
- **Cause.** Version 2 dropped the first scrapes that gave way, with their stale markers. Version 3 stored the others, and the sweep stood only after the last of them.
- **Fix.** `prolong` in `ha/appeal.go` also sweeps before a stored scrape that follows a dropped one.
- **Not chosen.** To do so for every such scrape. Near another sender's turn only some of its series may be stored, and the sweep would end the others.
- **Test.** `TestAnUpgradeInAFailedHandbackEndsWhatWasReplaced` in `internal/ingest`. The simulated stories miscounted in 14 of 36 before, and in none after.
- **Cost.** By reading: if the finish falls between two requests of one scrape, the first one's series are hidden for that scrape. It changes how an entry of cluster version 3 is applied.
