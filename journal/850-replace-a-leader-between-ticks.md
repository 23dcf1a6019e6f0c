# Replace a silent leader between ticks, on the followers' own evidence

This replaces [194](194-replace-a-leader-that-answers-no-ping.md).

## Problem, and how we knew

A request waits for every leader that it touches. With one of 99 stores always paused, a model that reviewed writes measured a p99 of 590 ms, against a target of 250.
A pause cost about 400 ms: 50 until the query node pinged, 40 for that ping, 200 for the followers' pings, and a tick and a poll. A leader whose disk hung answered pings, and cost 1.5 s.

## Options

| Option | Verdict |
| --- | --- |
| The query node tells the followers to take over | That review's prototype. It gave a p99 of 123 and 167 ms with rounds of 100 ms. But one query node's bad link deposed a healthy leader, and a burst of new series caused 280 elections before it had guards |
| Heartbeats every 20 ms | Not built: 25 times the idle traffic |
| A new call that waits for the next leader | Not needed. The old question, who leads, can hold its answer. So nothing depends on the cluster version |
| **Each follower asks the leader itself, and looks for the answers every 5 ms** | Chosen |

## Choice

[The docs](../docs/internals/replication.md#replacing-a-leader) have the rule. The read index is there because the transport answers pings whatever the event loop does. It is the one message of Raft's that makes a leader answer at once.

A follower cannot tell a paused leader from one that waits for a core. It goes by its own load instead, since all replicas apply the same entries: twice its longest recent job or late tick is added to its patience.
With 21 stores on five full cores, 12 s of new series as fast as they were taken caused no election, with either build. They took 1,141 requests, against 1,068 before.

It costs a follower that is asked two messages and a turn of the leader's loop. A backfill's roll call asks too.

## What safety rests on

Nothing rested on the old timing. Read indexes are confirmed by a quorum, and never by a lease. A new leader stamps no entry before the last in its log, so safe times and the seal cannot go back.
The wait for a removed replica goes by when it was last heard, whoever leads. The checks of old disks compare logs, terms and marks. A deposed leader that still says that it leads was always possible, and commits nothing.

## What failed

- **Turns for the two followers** (reasoned, not run) would either waste 200 ms when the first lacked entries, or let both grant each other's pre-vote and split the votes, which costs 1.2 s. Now both campaign at once, and the better drops the other's pre-vote.
- **A leader that woke between the pre-votes and the votes** won one follower back, and the election failed. Writes then stalled for 550 ms in the simulation, which may be the prototype's unexplained 818 ms.
  A follower's doubt now outlasts a term in which it has neither voted nor heard a leader (`TestALeaderThatWakesAmidItsReplacementStallsNoWrite`).
  The same test found a split vote: a follower that had granted a pre-vote campaigned 5 ms later. It now waits 25 ms.
- **An allowance of eight times the average ping,** on the query node, made a take-over last 450 ms on 99 stores. Each store that woke from a pause added 12 ms to that average. The query node now goes by that leader's own recent pings.
