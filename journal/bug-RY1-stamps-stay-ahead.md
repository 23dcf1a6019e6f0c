# RY1: after a correction backwards, rules no longer waited out an outage

**Showed.** By reading, and then on a fake clock. Long after the wall clocks had been set back by 20 minutes, an outage of 90 s gave wrong recorded values and a false alert on absence.

**Cause.** The shards' clock never goes back, so the stamps of an outage lay 20 minutes ahead of the times at which rules read. No evaluation seemed to fall into it.

**Fix.** The ruler converts between the two, by how far the shards' clock is ahead of its wall clock.

**Test.** `rules.TestRulesWaitForTheBacklogLongAfterACorrectionBackwards`.
