# A7: after 30 s a lone replica answers only for what it has sealed

**Showed.** A zone was cut off with its query node. 60 s after a late write, two nodes gave 3 and 1 for a time ten minutes ago.
**Cause.** A replica was fresh if its safe time was near the query's end, which for an old end held for ever.
**Fix.** It must also be at most 30 s behind its shard's clock. The fault checker's rule *available* allows that 503 from 28 s after the loss, for windows past the seal of that moment.
**Test.** `feed.TestAReplicaThatIsFarBehindVouchesOnlyForWhatItHasSealed`.
**Cost.** With two replicas of a shard down, the late window cannot be read after 30 s.

**What stays.** In those 30 s the cut-off side can lack a late sample that the other shows. It cannot tell cut-off peers from dead ones, for which P25 demands an answer. `feed.TestKnownANodeThatIsCutOffWithAZoneMissesWhatTheOthersDo` shows it.

What is left is **no bug** ([733](733-check-the-verdicts-on-open-bugs.md)), so no test is expected to fail for it any more.
