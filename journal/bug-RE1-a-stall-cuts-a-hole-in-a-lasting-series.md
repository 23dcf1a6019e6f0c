# RE1: A stall of the preferred HA sender cut a hole in its own series

- **Found by** a model that checked a record of requests.
- **Showed.** Stalls of 20 to 30 s lost 6 to 8 samples from the middle of a series that the standby lacked.
- **Cause.** The stint had only the samples of the standby's short turn, and passed for brief.
- **First fix.** A stint was stored if its sender's own sample stood just before it, and the series ran on in that sender's next turn. The recorded run under faults then still lacked 5 samples, in 26 handovers.
  In its record, the sender had restarted into the gap of a takeover, so its last sample was a minute old. It also lost samples shortly before it died.
- **Fix.** A sample is stored if its series' last stored sample is its sender's, and that sender has had no scrape without the series since (`appeal.goesOn`). For that, a target keeps each sender's last four absences.
- **Failed attempt.** Giving such a series lasting turns delayed its handback, and a target mixed senders. It now gets a turn for each sample only.
- **Cost.** The probe for samples that have been set aside reads 5 minutes further back.
  A state that a sender has just before it is away and just after, while its twin's last scrape has another, counts twice in the takeover's gap. Its requests are those of a series that one sender has alone.
- **Tests.** `TestAStallCutsNoHoleInASeriesThatOnlyThePreferredSenderHas` and `TestStallsAndRestartsCutNoHoleInOneSendersSeries` in `internal/ingest`. The second passes with 1,000 seeds.
