# XL3: in a handback of a vmagent pair, a replaced state counts twice

Open. It is a wrong answer, and 0.2.0 has it too.

- **Found by** a model that tested the fixes of HA pairs.
- **Showed.** Two real vmagents scraped 40 targets every 5 s, each of which replaces a state at each scrape. The preferred one was down for 45 s. In the handback, 34 of 40 targets had two states for 10 to 14 s (33 on 0.2.0). With two Prometheus servers, none did. With scripted senders, all 12 stories whose marker is dated 1 ms after its scrape did, and none of the 12 whose marker is dated at it.
- **Cause,** by reading. It is of the family of [HW7](bug-HW7-an-outage-of-vmagents-ends-live-targets.md). Once a turn has an heir, `scrape.extend` in `ha/scrape.go` no longer has it reach ahead. At an interval of 5 s it has reached 10 s ahead, so it ends exactly on the standby's last kept scrape. That scrape's stale markers are dated 1 ms later and pass for a later scrape, which `givesWay` drops. The replaced series shows until the sweep at the start of the heir's turn.
- **Other intervals.** A first test scraped every 15 s, and did not show it at any of three offsets. There the turn ends between two scrapes. No other interval was tried.
- **Test.** `TestKnownAStateCountsOnceInAHandbackThoughItsMarkerFollowsItsScrape` in `internal/ingest`, at four offsets between the senders. `TestAStateCountsOnceInAHandback` is its control, with markers that are dated at their scrapes.
