# Repeat a handover whose messages are dropped

## Problem, and how we knew

`TestChildrenThatLeaveAtOnceFailNoReadOrWrite` failed in CI: requests took 2.0 to 2.4 s on the fake clock, where 2 s are allowed. It failed again in 1 of 25 runs, and in 9 of them a strong read stood still for over a second.

The stores' logs showed handovers of the lead that came to nothing, always in the tick in which their target deleted the replica of another shard.
A store that forgets a log draws a new incarnation, and so drops every message that is on its way to it, for all its shards. A move has many handovers and many deletions, so the two meet.

- If the call to campaign is lost, the leader drops proposals until it calls the handover off, after 1.2 s.
- If the votes are lost, all three replicas wait out the election, which is also 1.2 s.

## Options

| Option | Runs in which some request took over 1 s | The longest |
| --- | --- | --- |
| Do nothing | 9 of 25 | 2.17 s |
| A candidate campaigns again at its next tick if it has had to drop a vote | 25 of 40 | 1.15 s |
| **That, and a leader repeats its call at each tick of a handover** | 0 of 100 | 0.58 s |
| An incarnation for each shard (not tried) | | |

The last would remove the cause, but changes what [the invariants](../docs/internals/replication.md#the-invariants) rest on. The two that we chose only decide when Raft campaigns.
They cost one small message a tick while a handover lasts. `TestAHandoverSoonEndsThoughItsTargetDeletesAnotherReplica` fails without either.

## Wrong guesses

- We first suspected a child's first election, whose pre-votes often reach peers that are not yet born. In the run that we traced, that cost under a tick.
- We took the lost votes for the whole cause, since the first trace showed only those.
