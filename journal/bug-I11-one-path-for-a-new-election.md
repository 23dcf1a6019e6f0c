# I11: a replica that applied an entry twice elected another sender

**Showed.** It kept the standby's samples from then on, where its peers kept the elected sender's.

**Cause.** The path depended on whether the series existed. The second try found it, and only that path noted a stale marker.

**Fix.** The path depends only on whether the series has an election, which is undone with the entry. So are targets and waits.

**Test.** `shard.TestAnEntryThatStartsASeriesMayBeAppliedTwice`. Every story of `shard.TestAGroupReadsAsItsBestSender` is also given to a replica whose entries fail after random records, and which restarts.
