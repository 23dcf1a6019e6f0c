# After a cold start, trust the clock once a sender agrees with it

## Problem, and how we knew

If every node restarts with its clock three hours ahead, that looks like an outage of three hours. The seal caught up, and current samples got 400 until the true time had passed it (H9).
The senders are the only witnesses left.

## Options

Only the last was built.

| Option | Outcome |
| --- | --- |
| Wait for a timely write after any long stall | It needs no new message, but an idle cluster's seal would stand still after any outage |
| Query nodes vouch for nothing until a timely write | That is an outage, so no rule would run, not even the alert that says that senders are absent |
| Pass on one bit for the whole cluster | A query node that was paused through the restart would bring back a bit about the old clock |
| **Pass on a running copy of each shard's clock, if it is trusted** | A replica takes the trust only if its clock is not ahead of that copy |

## Choice

Stores and query nodes keep the trust only in memory, so it is lost just when all running clocks are. It starts at a shard's first entry, or when a sender's write has a sample under a minute old.
Each entry says whether its leader had it, so `Apply` guesses nothing.

A cluster whose senders are all over a minute late has a seal that stands still after a cold start. A sender that shares the wrong clock still lets it run ahead.

## Wrong guesses

We expected the fault `restart-ahead` to leave no trace. It refused no sample, but stored 39 that were 12 minutes ahead, after the clocks had been corrected.
A shard's clock never goes back, and a sample is too new only by the later clock, as after any correction backwards. The fault now allows that.
