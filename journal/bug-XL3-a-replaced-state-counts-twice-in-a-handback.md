# XL3: in a handback of a vmagent pair, a replaced state counts twice

Open. It is a wrong answer, and 0.2.0 has it too.

- **Found by** a model that tested the fixes of HA pairs.
- **Showed.** Two real vmagents scraped 40 targets every 5 s, each of which replaces a state at each scrape. The preferred one was down for 45 s. In the handback, 34 of 40 targets had two states for 10 to 14 s (33 on 0.2.0). With two Prometheus servers, none did. With scripted senders, all 12 stories whose marker is dated 1 ms after its scrape did, and none of the 12 whose marker is dated at it.
- **Cause,** by reading. It is of the family of [HW7](bug-HW7-an-outage-of-vmagents-ends-live-targets.md). Once a turn has an heir, `scrape.extend` in `ha/scrape.go` no longer has it reach ahead. At an interval of 5 s it has reached 10 s ahead, so it ends exactly on the standby's last kept scrape. That scrape's stale markers are dated 1 ms later and pass for a later scrape, which `givesWay` drops. The replaced series shows until the sweep at the start of the heir's turn.
- **Other intervals.** A first test scraped every 15 s, and did not show it at any of three offsets. There the turn ends between two scrapes. No other interval was tried.
- **Test.** `TestKnownAStateCountsOnceInAHandbackThoughItsMarkerFollowsItsScrape` in `internal/ingest`, at four offsets between the senders. `TestAStateCountsOnceInAHandback` is its control, with markers that are dated at their scrapes.
- **Tried, and not kept.** `decide` does not give way for what looks like a late marker of the turn's last scrape:

      case after == nil && s.givesWay(before) && (h.asV2() || !s.target.HasUp || s.health != Health_UNCLEAR || !s.isLive() || s.t > before.Through+10), ...

  With that, the known test finds no doubled second at any offset, and its control passes. The HA judge's default seeds give the same result with and without it: 84 tests and subtests pass, and PA1's is skipped (`TestAPairReadsAsOneSender`, its `InRareStories`, `TestALargeGroupReadsAsOneSender` and `TestWorldsKeepTheInvariants`).
- **Why it is open.** The attempt did not fail. It came too late to be tested with real senders, the end-to-end tests or more seeds, and it changes how an entry of cluster version 3 is applied. The 10 ms are a guess. By reading, it could also keep a marker whose scrape is dropped, if that scrape falls just after the turn's end, and so hide a state until the heir's turn. The known test does not look for that.

This went with the design that caused it. Cluster version 4 stores every sender's samples, and merges them when reading: see [700](700-the-rule-for-ha-groups.md) and [710](710-every-shard-gets-every-pulse.md).
