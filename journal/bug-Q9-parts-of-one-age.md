# Q9: a read catches up with the stores, and a step is stale only on a busy node

This describes 0.1.0. Since 0.2.0 a query [pins each shard's log](../docs/internals/architecture.md#pins), so the sides of a ratio agree and the retries below are gone. A sample that is not yet due can still come and go.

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

## Catching up

**Showed.** After that, 311 of 7,700 answers in `long-calm` (seed 7101, `--series 300 --rate 40`) still lacked a sample that an earlier reply had. All 311 had used the cache. 224 were asked within 450 ms of the acknowledgement, before the feed
reported the write; the other 87 had a stale step of a late sender. The earlier reply was a strong read in 279, uncached in 5, and an ordinary one in 27, 13 of those on the other node. None came from a lagging replica alone, though one could.

| Option | Why not |
| --- | --- |
| A node serves no stale step once it has read the sample itself | It leaves the feed's delay, which is most cases, and the other node. Under `week` some panel has always just read it, so nothing would be stale |
| A fresh read tells the other nodes before it replies | The same under `week`, and each reply waits for a paused node |
| Samples become visible at fixed times | Stores keep no versions. A strong read would have to wait for that time, up to 20 s. And P16 forbids two answers to differ after the acknowledgement |
| Every write waits for all query nodes | A sample can be seen before it is acknowledged, and stale steps remain |

These were argued, not built.

**Fix.** A client's read has all stores polled, until every replica has applied the last write that any had begun (`feed/catchup.go`), and takes no step that lacks such a write. That is more than P16 asks: the read has every acknowledged sample.
It only ever refuses a cached step, so it can make no answer staler. It is skipped while a replica is unfit or slow, and while the node's reads cost over an eighth of a core (`query/catchup.go`).

**Test.** `query.TestEveryReadHasEachWriteSoFarWhileItsSenderGoesOn` and the others in its file; `feed.TestCatchingUpWaitsUntilAQuorumHasWhatOneCouldShow`. The fault checker holds each answer that says `caughtUp` to P16, under every fault.

**Cost.** A round trip to every store before each read, and a few more while a write is being applied. When a store falls silent, the reads of the next 40 ms wait until those are over. Reports have two more numbers, so the protocol's version rose.
One run each of `scripts/measure.sh two-cores --rate=150 --rule-rate=20 --writes=long` (90 s after 90 s, four shared cores, different seeds), with and without catching up: the stores took 1.28 and 1.32 cores, the query nodes 0.42 and 0.49,
and p99 was 615 and 791 ms, which is noise. At that load the nodes count as busy. None failed while measured. The run with it came first, and 380 got 429 in its warm-up. Two more pairs with one seed, after QZ1 to QZ4, had 5 and 1 with it, and 0 and 4 without: a cold cache brings some either way. `week` on one machine was not run again.
In `long-calm` (seed 7301), 93% of 7,893 answers had caught up, and 8 of the others lacked a sample that an earlier reply had.

## With a replica away, at a high rate, and in a ratio

**Showed.** In `pause-zone`, `kill-store`, `stragglers`, `lossy-zone` and `cut-zone` (seeds 7100 to 7104, `--strict`), 1,067 of 43,066 answers lacked a sample that an earlier reply had. In `long-calm` it was 4 of 7,679.
So the door was a store that is away, which stopped all catching up. The tiny build, which always counts as busy, gave the rest.

**Fix.**

- A round needs two replicas of each shard, and no longer all stores. Its fragments name the log indexes that it found, so a third that lags refuses them. If no replica in reach has them, the read goes on without.
  `caughtUp` still says that every replica was heard.
- Rounds no longer rest after a failure, nor wait for a fresh view. Those two were most of the 45 answers that the first step left in the same five runs.
- Rounds are 8 ms apart after a burst, and are counted once however many reads share them. So the number of reads alone makes no node of a small cluster busy.
- A query that reads twice catches up again when it ends. If its window was written into, it is evaluated again: four times at most, and only within 250 ms.

Eight other faults (seeds 7130 to 7137, `--strict`) then had none in 63,922 answers.

**Test.** `query.TestReadsHaveEachWriteWhileAnyOneStoreIsAway`, `TestAReadThatHasCaughtUpGoesToAReplicaThatHasToo`, `TestReadsCatchUpAsSoonAsAllStoresAreBackFromAPause` and `TestARatioThatAWriteOvertakesIsEvaluatedAgain`; `feed.TestRoundsAreSpacedAfterABurst`. `test/faults` bounds such answers.
Those bounds are far from both sides. In eight runs on shared cores, five with the race detector, at most 5 of 9,000 answers lacked a sample with a store away (90 may), and 78 to 95% had caught up in `pause-query` (half must).
With catching up taken out it was 245 of 8,595, and 11%.

**Cost.** A node that is not busy, but gets over 125 reads a second for long, adds up to 8 ms to each. A strong read has one more round trip, and so has a ratio. A ratio over the present, beside senders that never pause, is evaluated four times to no avail.
A busy node does none of this.

**What stays** (`query.TestKnownABusyNodesAnswerLacksASampleThatAnotherHad`). On a busy node, or without two replicas, a sample can come and go until 2 s after the last write into its step, and so for up to 3.5 or 20 s while a sender goes on.
For as long, it can be in some steps of an answer and not in others. Serving no stale step under load was tried, and broke promise 5 (8.6 s, and 1.4% failed). A leader that is lost may have shown a write whose commit its followers
learn of only after the election, and P27 forbids waiting for that. A slow ratio, a rule, or one that a write overtakes in every try can have that write on one side only: stores keep no versions.

What is left is **no bug** ([733](733-check-the-verdicts-on-open-bugs.md)), so no test is expected to fail for it any more.
