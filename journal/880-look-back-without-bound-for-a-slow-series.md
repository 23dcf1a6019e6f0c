# 880: Look back without bound for a standby's slow series

## Problem, and how we knew

A series that only a standby has never showed at an interval of over 15 minutes, and lacked its first samples at over 65 s ([RE24](bug-RE24-a-slow-series-of-one-sender.md)). Release 0.3.0 showed it whole.

## Options

Each was a few lines in the model. A cell has the stories with flaws, of 10 healthy pairs and of 90 with a fault, on seeds from 8800. The worlds are the three kinds with undeclared sites or shards ([HL2](bug-HL2-brief-series-of-an-undeclared-site.md)). A model drew and judged all of them.

| A standby's samples show | At 15 s | 60 s | 2 min | 4 min | Worlds, of 30 |
| --- | --- | --- | --- | --- | --- |
| **From the second, if they are 290 s or more apart, with no upper bound** | 0, 0 | 0, 0 | 0, 1 | 0, 1 | 16 |
| Likewise from 65 s, dated back to the first where 130 s reach it | 0, 1 | 0, 0 | 2, 25 | 3, 22 | 16 |
| That, but under 290 s only if no sender ahead has ever had the series | 0, 0 | 0, 0 | 0, 7 | 1, 10 | 16 |
| Also a sample that nothing follows for 130 s, if no sender ahead has had the series by then | 6, 22 | 5, 36 | 6, 31 | 10, 90 | 12 |
| Also every sample of which that last holds | 10, 90 | 10, 89 | 10, 90 | 10, 90 | 0 |

The second and third fail on a state that flaps in step with one sender's scrapes. The last two fail on each state that the standby sees first. The flaws are states that count twice.
The first row was run on a draft, and its two flawed stories are restarts.

## Choice

The first row. Looking back has no price in the seal, so the bound of 15 minutes went. Two such samples show if no sender ahead has had the series since a quarter of their gap before the first.

- **Reads stay near their window.** The merge asks a `Past` only about a standby's sample when no sender ahead has one nearby. A store then finds the copies by their digests, since a selection lacks those that have nothing near the window.
- **A merged table** is not made for a series whose merge has asked, since the answer may be in another file.
- **A write or a deletion outdates all later cached steps,** and not only 25 minutes of them. A read is not shared across a write that is older than its window.

## Why the first sample stays hidden

Take two clusters that get the same requests until 200 s after a standby's first sample of a new series. In one, the leader then scrapes it too, as every 4 minutes. In the other it never does.
The first is a healthy pair and must read as the leader, or a state counts twice. The second should show the sample. Both may be sealed 180 s after it, when they have the same bytes in every shard.
So no rule within the seal's 3 minutes is right for both, whatever other series it looks at. Release 0.3.0 could be, since it set samples aside for up to three quarters of the late window.

That proof is for a pair with a series of its own. Undeclared sites do give evidence in other series: their targets differ. To use it, every shard would need the labels of every sender's targets, or a query node would have to decide, at a time that depends on arrival.
Neither was built. That evidence raises [an alert](bug-RE23-no-alert-names-two-unrelated-senders.md) instead.

## Wrong guesses

- Without a bound, it seemed needless to ask whether the sender had been dead between the two samples. But a standby that restarts sends no marker, and much later had the same brief state again. After a death it now takes three samples.
