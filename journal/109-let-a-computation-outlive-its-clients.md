# Let a computation outlive its clients, and a late sample take 20 s to show

This changes [016](016-cache-steps-until-a-write-touches-them.md) and [086](086-ask-the-owner-for-gaps.md).

## Problem, and how we knew

At `4b2dc28` a computation ran under the first client's context. When that client timed out, its work was dropped, and the next in line began again with what was left of its own time. A reviewer's
simulation put the waste at 66 to 78% of the stores' CPU. Three smaller faults lay in the same code: a refresh gave all its steps one version, so new steps were born stale and waiters stampeded; a result
that was too large to keep was computed once for each waiter; and an owner that was asked for only the next step dropped the rest of its entry.

## Options

| Whose memory a computation uses | |
| --- | --- |
| An account of its own | Not built. The query's budgets would then count each subexpression apart, and the plan, which it goes on using, would be in no account |
| **Its first request's, which stays open until it ends** | Six lines in `budget` |

| Who gets a computation's error | |
| --- | --- |
| All who wait | Wrong: the error may lie in steps that only the first asked for, or in the rest of its query's budget |
| Nobody | A PromQL error is computed again by each waiter in turn |
| **Those with the same query and steps, and all if the cluster was busy** | The others join the next computation, and go alone after two failures |

| How a cache knows that the writes it lacks are late | |
| --- | --- |
| A flag in the feed | Not built. Changes merge, so a timely write and a late one in the same 15 s would need to be kept apart everywhere |
| **By what it has:** all that a value lacks was written after its safe time, so that is late if the change's samples are 65 s older than that time | No new state |

## Choice

A *flight* runs on its own goroutine. It goes on without clients if its steps are aligned, since only those are asked for again. A waiter holds the flight's entry to its own view of the feed, exactly as it would a
cached one, so a backfill that was acknowledged meanwhile spoils only its own steps, and no rule of freshness exists twice.

Steps that lack only late samples are served for 20 s, and all steps are while a queue stands. A popular one is computed again in its last 4 s, with nobody waiting. That costs a quarter more refreshes of popular panels.

The owner of a query is now chosen by the rows that it reads, so panels that could share a pass wait in one queue. In the first two minutes of a cold start on one machine, 9 to 14% of three stores' priced work ran in a shared
pass, where a reviewer had measured 6 to 8%. That is less than we hoped.

**It costs** work that nobody wants, when a client leaves an aligned query for good. That is bounded by its place in [the queue](108-admit-work-on-the-query-node.md) and by `--query-timeout`.

## What failed

A flight handed its refusal to a rule that had joined it. A rule now joins only a rule's flight. Both this and a panic that would have killed the node, now that no HTTP handler is above a computation, were found by review.

## Wrong guesses

We expected stale steps to be the end of refreshes as a cost. With 3,000 panels, most are asked for less often than every 20 s, so 13 to 16% of cached requests still reach the stores.
