# Fence late copies of a batch, and replicas that were dropped unawares

## Problem, and how we knew

By reading; no sweep had met either.

1. Batches are hedged and sent again. If one copy was refused as too new or over `--max-series`, and another arrived once time had
   passed or there was room, a sample surfaced after its 400.
2. A backfill waits for the stores that its query node knows to hold the shard. A replica that was cut off and then dropped may not be
   one of them, and a query node that reached only that replica served the old history.

## Options

| | Why not, or why |
| --- | --- |
| 1. Judge "too new" by the query node's clock | that clock may be minutes off, and it does nothing for the series limit |
| 1. Answer 503 while any copy is in doubt | the sender's next try gets the 400, and the late copy still lands |
| 1. **A batch carries the stamp of its sender's last receipt** | needs no clock, and covers copies from any request or query node |
| 2. Every replica needs a lease from its leader | breaks promise 4: one replica is enough for sealed history |
| 2. Backfill asks every store | any store that is down stops all backfill |
| 2. **Only a replica without a place in the topology needs to be in touch** | costs nothing unless a shard is moving |

## Choice

A batch stores no sample over 10 minutes past its stamp, and none at all if the shard has since been full and then found room. The
receipt says to send it again, which only a sender that still waits will do. So a query node's first batch to a shard takes two entries.

A query node stops trusting an unplaced replica that trails by 20 s. The other replicas confirm no backfill until a dropped voter shows
that it knows, or 35 s have passed.

Two gaps remain. A query node that is cut off before it gets the new topology cannot know, which [operating.md](../docs/reference.md#limits)
says. And the 35 s are counted in memory, so they are cut short if all three replicas restart within them.
[029](029-remember-leavers-in-the-roster.md) closes both, and replaces this defence.

## What failed

At first the second try was judged like the first. With samples on both sides of the 10 minutes, each try found a few more that had
just stopped being too new, and asked for another, while every other request to that shard waited. Now the second try carries the same
requests and no others, and refuses what was too new at the first.

And only a grave as new as the current roster counted as knowing, and backfill was refused without a wait. When a whole triple
moves, the roster has changed again by then: `fanout-lab faults --fault reshape` failed 278 backfills on a whole cluster.
