# 023: Hedge writes, and have a leader on bad links give way sooner

## Problem, and how we knew

After [022](022-depose-a-leader-that-limps.md), `lossy-zone` still held a write for over 5 s in 4 runs of 120. Their logs, and those of two
more that failed on the way, show four causes:

1. **The link from a query node to the leader was in TCP's back-off,** while Raft carried on. In seed 36 the loss lasted 3.4 s, nobody
   was deposed, and a write took 6.6 s: about when TCP tries for the fifth time. A follower was used only after 1.5 s of silence, and then only one.
2. **A leader that stepped down won again,** twice in seed 34. Its log is the longest, and its followers had not yet heard that it was gone.
3. **The waits added up.** A leader waited 2.4 s for a quorum, and a message that was 1.1 s late then gave it a whole new lease of life.
4. **One late tick turned off all judging of links for 15 s,** since it passed for overload.

## Options

One run in thirty says little, so we measured a harsher, throwaway variant: twelve times a run, a leader's zone loses 20% to 50% of its
packets for 6 s. The figure is each wound's slowest write. Each row adds to the one before. The machine was shared, and at times overloaded.

| | Median | Worst | Over 5 s | Commit |
| --- | --- | --- | --- | --- |
| As it was | 3.1 s | 6.3 s | 3 of 48 | |
| After 300 ms of silence, a write also goes by way of both followers | 3.0 s | 8.0 s | 5 of 48 | `f0387c3` |
| A leader waits 1.2 s for a quorum, and then does not stand for 2.4 s | 2.5 s | 4.2 s | 0 of 48 | `f49d8f3` |
| A late message is a sign of life only as of when it was sent | 2.4 s | 4.3 s | 0 of 72 | `9483e6c` |
| An overdue report counts as a slow round trip (removed) | 2.4 s | 4.2 s | 0 of 72 | `5229edd` |

The real fault then failed 2 runs of 16, both just after the machine had stalled: the fourth cause. So we paused every store for half a
second before each wound. The last column is the price: elections in two simulated hours of `TestStarvedStoresKeepTheirLeader`'s stalls.

| | Median | Worst | Over 5 s | Needless elections |
| --- | --- | --- | --- | --- |
| Without judging links while starved (`9483e6c`) | 3.7 s | 7.3 s | 14 of 48 | 0 |
| Trips count half while starved; each late tick adds 3 s of starvation | 2.9 s | 4.7 s | 0 of 72 | 25, and that test fails |
| A second late tick within 15 s makes it 15 s (`3f87591`) | 3.3 s | 6.2 s | 6 of 72 | 2 |
| A second stall within 3 s does (`b01fa3d`) | 2.9 s | 4.3 s | 0 of 72 | 2 |

## Choice

The last row. Only a leader that does not answer pings gets copies of a batch, so overload does not triple its work.

This is a likelihood and not a bound. A cluster that stays starved still doubles its timers, and loss on top of that can hold a write
for over 5 s. Links with round trips over 700 ms now cause elections, where 1.2 s did before.

It has a cost that the simulation missed. On the saturated main benchmark, at `e457dc9`, leaders stepped down 40 to 180 times a minute,
and never when it was not saturated ([020](020-bottlenecks-in-order.md)). That commit has the first table's changes but not the second's, which
can only add to it. We did not measure how much of it is 022's and how much is this entry's. [024](024-ask-the-kernel-who-is-slow.md) ends it.

Not tried: capping TCP's back-off with `TCP_RTO_MAX_MS`, which needs Linux 6.15.

## Wrong guesses

We expected the hedge to be the whole fix. Alone it changed nothing that we could measure: the followers reach the leader over links
that are just as bad. What counts is how soon the lead leaves the zone.

## The checker

It gained native histograms, metadata, and long ranges that one query node borrows from the other, all beside the old traffic, which a seed
still draws as before. It found no wrong answer, but one slow 503 ([128](128-sweep-with-fresh-seeds.md)). Planted bugs, in brief runs:

| Planted bug | Fault | Runs that caught it |
| --- | --- | --- |
| a histogram's high buckets move on the wire | `kill-store` | 1 of 1 |
| label values ignore the window | `kill-store` | 1 of 1 |
| a strong look-up skips its barrier | `cut-leader` | 1 of 2 |
| a borrowed range is taken to be current | `kill-query`, `kill-store` | 1 of 3, 0 of 1 |
