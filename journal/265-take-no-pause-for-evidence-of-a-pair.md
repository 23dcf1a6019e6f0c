# Take no pause for evidence of an HA pair

This adds to [181](181-tell-ha-senders-apart-by-their-series.md).

## Problem, and how we knew

We looked for cases in which a sender that is no standby loses series. A test of [263](263-set-a-new-senders-own-series-aside.md), with an uneven sender, failed for an older reason, and its mend uncovered a second.
`TestAnUnrelatedSenderIsNoTwinAfterAPause` has 16 cases.

| Flaw | Mend | Failing cases |
| --- | --- | --- |
| A sender without an `up` shared a series with another, and missed two scrapes. Its listings lapsed, so it seemed to have no series of its own, and was merged. Those series were dropped for good | After a pause, a merge waits for a second scrape, as it does at first contact | 10, and then 2 |
| A target with an `up` stops renewing its census once its rival has been silent for 5 minutes. The rival came back, read the lapsed listings as ended series, and took the shared ones over | That census is dropped, so the shards are probed again | 2, and then 0 |

## What stays a limit

| Unrelated senders that | Send the same bytes as a pair |
| --- | --- |
| Share an `up`, such as `localhost:9090`'s | Whose senders each reach a target that the other does not |
| Have no `up`, and just the same series of a target for two scrapes | Whose standby then sees a series that the holder does not |

We considered calling senders unrelated when most of their targets differ. That only moves the guess: a pair whose senders each reach their own zone would count its rules' states twice.
The fault model states both cases, and a known test shows the first.
