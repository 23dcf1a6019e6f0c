# D8: an entry applied twice left other samples

**Showed.** A replica stored 5 samples where its peers had 4.

**Cause.** The same as [I11](bug-I11-one-path-for-a-new-election.md).

**Fix.** See there.

**Test.** `shard.TestAnEntryThatStartsASeriesMayBeAppliedTwice`.
