# After a pause, wait for the reports that bring a current seal

## Problem, and how we knew

In [the audit](179-audit-with-a-second-judge.md), a query node that woke from a pause of 36 s reported a seal that was 69 s late, where P20 allows 40 s.
When a zone wakes, its query node hears its own stores first. They are as far behind as it is, and so seem fit. They can vouch for sealed history, so a read of that was answered at once, with their seal.

## Options

Only the last was built.

| Option | Outcome |
| --- | --- |
| Refuse a read whose seal is late | Breaks P25: one replica is enough for sealed history |
| Work the seal out from the clock | Wrong whenever the seal waits for senders |
| Take the seal when the reply leaves | It may cover a write that the query's pin lacks |
| Wait, while a shard's seal rests on a replica that lags by over 3 s and the report of a store that is not lost is overdue | At most 1.6 s. A shard with a current follower never waits |

We paused nodes of a `fanout up` with 3 stores for 17 s, under three readers of sealed history. The other zones were held for 0.3 s as the zone woke. An answer counts as late if its seal was over 5 s late when the query was sent.

| Paused | Late answers in six pauses, at `cc5c3ae` | With the wait |
| --- | --- | --- |
| A query node | none | none |
| It and its zone's store | 20, 20, 23, 22, 16 and 0, by up to 17.7 s | none; the latest seal was 0.7 s late |

No read failed. A query that is itself running when its node is paused still carries the seal of its start, and a node that stays cut off with one zone carries that zone's.

## Wrong guesses

We looked first for a report or a view that outlives its lease on the paused node. There is none, as the table's first row shows.
