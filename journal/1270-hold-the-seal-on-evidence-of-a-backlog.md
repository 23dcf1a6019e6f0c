# Hold the seal on evidence of a backlog

This changes [003](003-seal-waits-for-every-shard.md) and [146](146-hold-the-seal-for-refused-senders.md).

## Problem, and how we knew

The seal caught up by a fixed date. A vmagent that drained at 1.5 times its rate after an outage of four late windows lost three quarters of its scrapes ([XN3](bug-XN3-XN8-the-seal-overtakes-a-backlog.md)).
But the seal is everybody's, so no sender may be able to stop it for good.

## Options

Only the last was built, so the others have no numbers.

| Option | Outcome |
| --- | --- |
| Each shard keeps its seal behind the oldest sample that it has lately stored | A new rule of `Apply`, so nothing before version 5. With windows a shard may see a backlog's series late. A sender that is always late holds it |
| Hold for any sample that is older than the late window | After an outage, a sender whose clock is hours behind is accepted, and would hold it for good |
| Hold for any such sample inside an envelope that shrinks from the outage's end | A sender that follows the seal makes it crawl along the envelope |
| **A query node compares two requests of one queue, and reports a gain as it reports a 503** | No change of a format or of `Apply`. The shards' hold and catching up stay as they are |

## Choice

A queue is named by the least hash of a request's series, as for the rules' wait. It counts once it is 5 s outside the late window, began 10 s ahead of the seal, and gains a second and 5%.
A 503 for a tenant's rate counts once that tenant's furthest queue is within 150 s, or half the window, of being too late. So a flood of timely samples holds nothing.

The bounds are on the seal's lag, which every node can read, so no restart renews them: 24 hours for a gain, and one hour for a rate. At a bound the seal keeps that lag, and does not give up on the backlog.

The evidence has a field of its own in polls and reports, since all tenants' rules wait for a 503.

## Costs

- A tenant that stays over its rate can keep everybody's seal an hour late, and a sender that feigns backlogs a day. Thinning, the end of tombstones and moves to the bucket are as late.
- A node needs two requests of a queue. A sender with very few requests, behind many nodes, is seen late.
- The evidence is not gossiped between stores. It reaches a leader only if some query node that polls the leader shares a store with the node that saw it.
