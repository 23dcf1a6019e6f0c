# Hand a group over by its progress, and run its rules ourselves

This changes the handover of [084](084-resume-rules-by-replay.md). Hashing and replay stay. [114](114-compare-each-sender-with-itself.md) says which of two nodes speaks.

## Problem, and how we knew

A handover went by timers: the new owner began 15 s back, and the old one went on for 15 s. A review had a query node return while a shard had no quorum. It could not read the alerts' state,
the other node gave its groups up all the same, and 3 of 8 true alerts expired in a real Alertmanager. By reading, a second death left a gap in recorded series, and catching up after an outage
([097](097-let-rules-wait-for-the-backlog.md)) makes that gap as long as the outage.

Four more faults came from driving Prometheus's `Group` from outside, by flags and by a fake appender. It could not be stopped half way, resumed rule by rule, or told that a write was stored in part.

## Options

Only the chosen ones were built. With them, the review's script left 8 of 8 alerts firing after five minutes.

| How far a group has got | For | Against |
| --- | --- | --- |
| A longer timer | no new message | any length is too short for some outage |
| A series that each evaluation writes | survives all query nodes | a write for every group, and series that the user did not ask for |
| The newest sample that its rules wrote | no new state | a rule with an empty result leaves none |
| **Each node tells the others, every second** | exact to a second or two, and also says who has the alerts | lost with all query nodes; but that is an outage, whose start the stores know |

## Choice

The hello carries each running group's next evaluation, and whether it is resumed. A new owner begins there. An old owner stops only when the new one is resumed and within 5 s of it.
A node that cannot resume reads the stored alerts from any one replica, and repeats them. If a shard has no replica left it cannot, and alerts that only a dead node knew of expire.

The library still evaluates each rule, but the loop over a group's rules, the stale markers and the choice of what to send are ours. Each rule has one phase, so one that has no room for its alerts holds up no other.

A group that is gone leaves its series alone for two intervals, as in Prometheus. Prometheus then relies on its storage to refuse a stale marker behind a newer sample. Ours takes samples in any order,
so the group first reads which of its series have been written since.

Files are loaded one by one, and a bad one keeps its last good rules. A node that starts without them leaves those groups to the nodes that have them.
