# Hold the seal still for every sender that got a 503

This changes [003](003-seal-waits-for-every-shard.md) and [I10](essay-seal.md#waiting-for-a-sender-that-is-pausing), for entries of cluster version 2.

## Problem, and how we knew

A hundred queues came back with a backlog that began 20 s inside the late window. A query node answered 503 for want of memory, no shard heard of that, and the requests were then
too late (N3). And after an outage the seal only kept its lag, so with a window of 30 s it passed a sender that paused for a minute (I10).

## Options

Only the last was built.

| Option | Outcome |
| --- | --- |
| A query node that refuses stops vouching that shards are writable | The other query nodes go on vouching. If it worked, it would be an outage, and a runaway's 503s would stop all rules |
| Hold the seal just before the refused request's oldest sample | The header would keep moving. But a request that is refused for memory has not been read, and its sender may have older samples queued behind it |
| Each query node times the hold | Behind a load balancer, each sees only some of a sender's tries, and a node that dies takes its hold with it |
| **Pass on the time of the last refusal, and let each shard time the hold** | A maximum of times can be relayed without loops, so it reaches leaders that the refusing node does not |

## Choice

Stalls and refusals now share one hold, in which the seal stands still. A sender doubles its pause, so the hold is 9/8 of the run of failures, plus a first pause, up to 75 s.
The promise to be in step within one window became "or 3 minutes", which removed the special cases for short windows. A stall of under 8 s fails no write, and gets no hold.

A 503 holds the seal unless its cause is an `ingest.sendersFault`. That is the safe default, since a late header loses nothing. The costs:

- While 503s keep coming, the seal does not move at all. After a long run of them, one every 75 s is enough.
- A request that waits 8 s for a busy shard is refused only then. So a sample must be about 10 s inside the window when it is first sent.
- A query node that reaches no store cannot tell of its refusals. To the others it is dead, and the seal must move beside a dead node. [189](189-carry-refusals-between-query-nodes.md) narrows this.
- Refusals before a password has passed, and by the web configuration's rate limit, hold nothing.

## What failed

The first hold after a refusal was 8 s, and the unit test refused each try at once. Writing the fault `turned-away` showed that a try can itself take 8 s, so the hold would
have ended between two refusals. It is now 16 s, and the test's tries take that long.
