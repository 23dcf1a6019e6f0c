# RV8: after any outage, the reader of a group that is always slow stayed late for ever

**Showed.** A group took 90 s of each minute. Twenty minutes after an outage of one, its reader's alerts were still up to 2 minutes late.

**Cause.** Readers wait for their sources while some group is catching up. The reader was late from waiting, which counted as catching up.

**Fix.** A group that has waited for a source within a minute does not count, unless that reads it in turn ([RW5](bug-RW5-groups-that-read-each-other-stay-late.md)).

**Test.** `rules.TestAReaderStopsWaitingForAGroupThatIsAlwaysSlow`.
