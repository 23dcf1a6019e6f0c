# IX4: a series that only the standby saw, and briefly, is dropped

**Showed.** In random stories of sparse series, 2 to 7% lose such an appearance. None has a gap longer than a takeover, and no series that is scraped steadily loses anything.

**Cause.** It is the price of [I1](bug-I1-a-standby-starts-no-series.md): a standby starts no series for one reach while another sender has the target. Queries then read as in that sender alone.

**Open.** No fix is possible that does not bring I1 back. The standby's sample gets its final answer before the elected sender's next scrape shows whether the series replaces another.

**Test.** `shard.TestKnownASeriesThatOnlyTheStandbySawOnceIsKept`, expected to fail.
