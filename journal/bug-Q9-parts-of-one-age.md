# Q9: the parts of an answer are of one age, and a step is stale only while it is written into

**Showed.** A late sample that one node had shown was missing on the other for 16 s, and `sum(m) / count(m)` was 2, though all values were 1.
**Cause.** Any cached subexpression was served stale for 3.5 or 20 s, beside others that were read afresh, and long after its sender had stopped.
**Fix.**

- A subexpression has a role (`plan.RoleOf`). Only one that is all that the query reads may be stale. One that stands beside another is reused only behind the seal,
  or if it was read since the query arrived: otherwise a write that the feed has yet to report would be in one side only. Steps inside a subquery, and on-time partials, are never stale.
- A step is stale only until no write has touched it for 1.5 s. A popular one is computed again after 1.2 s, so that nobody waits.
- New steps take the stale ones beside them along, since they read the same samples.

**Test.** `query.TestThePartsOfAnAnswerAreOfOneAge` and `TestALateSampleShowsOnceItsSenderIsQuiet`; `cache.TestWhatAStepMayBeDependsOnItsRole` and `TestANewStepTakesTheStaleOnesBesideItAlong`.
**Cost.** A ratio reads both sides for each unsealed step that it lacks, and does not read a late sender's series apart. If the whole query cannot be cached (`sort(a / b)`, `@`), it does so on every request.
One pair of runs side by side on a busy machine (`scripts/measure.sh two-cores --rate=150 --rule-rate=20 --writes=long`, `week` on `medium` with the late region, 2 minutes, different seeds): the stores took 0.68 cores before
and 0.72 after, 21.0% and 22.6% of the panels reached them, and p99 was 215 and 447 ms. None failed while measured; one got 429 in the second run's warm-up.

**What stays** (`query.TestKnownACachedAnswerLacksASampleThatAnotherHad`). A sample can come and go until 2 s after the last write into its step, and so for up to 3.5 or 20 s while a sender goes on.
Serving no stale step was tried, and broke promise 5 (8.6 s, and 1.4% failed). Even that would leave the feed's 400 ms, which only a wait in every write or every read could close.
For as long, a sample can be in some steps of an answer or of a subquery and not in others. And stores keep no versions, so a write that lands during a query can be in only one of its reads.
