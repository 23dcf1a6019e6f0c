# VR1: a lasting series that begins just before a short takeover loses its first samples

- **Found by** a model that checked a record of requests.
- **Showed.** The preferred sender was cut off for 20 to 35 s, and began a series just before the standby's turn. That lost 6 to 8 samples, through the whole turn. 0.2.0 loses them too.
- **Cause.** That of [RG3](bug-RG3-a-twins-gap-drops-a-senders-series.md). If the turn was too short for its fix, `runsOn` in `ha/appeal.go` also refused a stint that began before that turn.
- **Fix.** A stint that runs on is stored if it began before the other sender's last scrape, however early.
- **Left.** Around a turn of one scrape, or of up to 7.5 s, such a series still lacks its first samples, as in [HY6](bug-HY6-first-samples-at-a-takeover.md). `TestKnownASeriesThatSpansAVeryShortTurnIsStoredWhole` shows that.
- **What failed.** With only that, 3 of 3,000 random outages counted a state twice. A backlog's turn seemed to lack the series, whose samples were waiting for the sweep. Such a stint now waits for that sweep too.
  And 3 of 120 stories of failing scrapes did, where the turn had one scrape. It must now span over 7.5 s.
- **Test.** `TestASeriesThatSpansTheStandbysTurnIsStoredWhole` and `TestAStateThatWaitsForItsSweepIsNotStoredFromTheTwin` in `internal/ingest`.
- **Cost.** It changes how an entry of cluster version 3 is applied. A state of a stuck queue's backlog that comes over 10 s after the rest of its scrape could count twice in the gap; no story showed that.
