# HL1: A target that the leader keeps failing to scrape reads as no one sender (open)

- **Found by** the stories of `internal/storage/pairs/pairstest`, in 14 of 30 in which two of three scrapes of one sender fail.
- **Showed.** The target reads as the leader saw it until three scrapes fail in a row. The standby's samples then fill in, series by series, so a state can count twice for a scrape, and a gap can be three scrapes long.
- **Cause.** A shard has a few series of a target, and rarely its `up`. In one series, a failed scrape has the same bytes as an end.
- **Failed attempt.** Two samples make a run. Absent states fell from 248 to 169 in 10,000 looks, but 8 of 30 healthy pairs then read as no one sender. See [700](700-the-rule-for-ha-groups.md).
- **Test.** `TestKnownATargetThatTheLeaderFailsToScrapeReadsAsOneSender`.
