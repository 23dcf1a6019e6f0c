# SE6: posting dropped writes counts a pair twice (open)

**Found by** a model that read the seams between mechanisms, and shown on real processes by another.

**How it shows.** A store saved dropped writes of a pair that the cluster had anyway. Posting the files, as the runbook says, raised a sum from 440 to 470. With clocks 9 s apart, a rate of 1 became 5,266.

**Cause.** `dropped.Writer.Add` saves both senders' samples, and `findSender` gives a backfill no sender, since the turns of sealed times cannot change. So both land in one series.

**Proposed fix, not tried for lack of time.** Keep a backfill's sender, and store its samples as that sender's copy, without pulses.

**Test, expected to fail.** `store.TestKnownABackfillOfAPairsStoredSamplesCountsOnce`.
