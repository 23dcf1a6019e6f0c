# IX11: a series that the standby once saw alone can count twice

**Showed.** In 1 of 640 stories of `TestAGroupReadsAsItsBestSender` (`-ha.pairs 16`), a pod counted twice for 13 s with no fault. With `-ha.pairs 40` it is 4 of 1,600.

**Cause.** Only the standby had seen that version before, for one scrape, which spent its wait. When the version came back, the standby started it at once.

**Open.** It is the other side of [IX4](bug-IX4-what-only-the-standby-saw.md). Until the elected sender's next scrape, this is also a series that only the standby ever sees.
To wait each time would drop all of such a series, and a lost sample is worse than a count that is wrong for under a scrape.

**Tried.** The standby got a 503 until the elected sender's next scrape was due. That mended all 4 of the 1,600 stories, and was not kept. It fails the writes of a healthy sender, and holds up its whole queue
for a reach whenever such a series comes back. Whatever only that sender has is then missing from queries and rules until it is too late for an alert. Holding the sample in the shard would hide it as long.

**Test.** `shard.TestKnownAStandbyWaitsForASeriesThatItOnceSawAlone`, expected to fail.
