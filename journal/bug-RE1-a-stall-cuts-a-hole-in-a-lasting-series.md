# RE1: A stall of the preferred HA sender cut a hole in its own series

- **Found by** a model that checked a record of requests.
- **Showed.** Stalls of 20 to 30 s lost 6 to 8 samples from the middle of a series that the standby lacked.
- **Cause.** The stint had only the samples of the standby's short turn, and passed for brief.
- **First fix.** A stint was stored if its sender's own sample stood just before it, and the series ran on in that sender's next turn. The recorded run under faults then still lacked 5 samples, in 26 handovers.
  In its record, the sender had restarted into the gap of a takeover, so its last sample was a minute old. It also lost samples shortly before it died.
- **Fix.** A sample is stored if its series' last stored sample is its sender's, that sender has had no scrape without the series since, and no twin has sent a stale marker for it (`ha/tails.go`).
- **Failed attempts.** Giving such a series lasting turns delayed its handback, and a target mixed senders. It now gets a turn for each sample only.
  Without the twin's markers, the rule passed the stories with one seed, and 6 of 900 failed with 15 seeds. In five a state counted twice.
- **Cost.** The probe for samples that have been set aside reads 5 minutes further back. A target keeps each sender's last four absences and up to 64 of its markers, and claims with markers are logged as news.
- **Forgotten markers** no longer drop a sample: see [NF6](bug-NF6-last-samples-after-a-handover.md).
- **Tests.** `TestAStallCutsNoHoleInASeriesThatOnlyThePreferredSenderHas` and `TestStallsAndRestartsCutNoHoleInOneSendersSeries` in `internal/ingest`. `TestAPairReadsAsOneSenderInRareStories` has three of those stories.
