# Move a replica through a joint configuration

## Problem, and how we knew

The first run of the fault `growth` had writes wait 7.5 s, with only one zone hurt. The logs showed two flaws of moves, both older than splits.

- A move promoted the new store, and then dropped the old one. In between there were four voters, two of them in one zone, and a quorum was three. That lasts two commits, some 30 ms.
  The zone was killed in those, and the shard took no writes until it was back. A large cluster that grows makes thousands of moves, so such a window is then often open.
- The holder to drop was a silent one if there was any, and otherwise went by its place in a list. A shard that moved in several zones was left with two of its three voters in the zone that was then killed.

`TestAZoneMayDieAtAnyStepOfAMove` kills each zone after each of twelve changes of configuration. In 3 of its 36 cases writes stopped, and 4 left two voters in one zone.

## Options

| | Why not, or why |
| --- | --- |
| Demote the old store first | Two voters need each other, so the window stays, for the other two zones |
| Shorten the window | It cannot be under one commit, and load makes commits slow |
| Count one zone's voters as one | That changes Raft |
| **A joint configuration** | The library has it. The two voters of the other zones are a majority of both sides. All 36 cases pass |

Only the last was built. It needs no new field: a configuration is joint if its outgoing store still votes. Every quorum still has two stores, and a poll still asks all four, which is what
[the invariants](../docs/internals/replication.md#the-invariants) need. Five places that counted a majority now ask `configuration.hasQuorum`.

The library refuses to end a joint configuration by the old kind of entry. Its check can be turned off, but the same check keeps two changes from being under way at once. So that one entry is of the newer kind.

The holder to drop is now the one in the new store's zone. The old rule had a use: it replaced a dead store by whichever copy finished first. Instead, the zone of a silent holder now moves first.

## Wrong guess

We wrote the fault to find flaws in splits. It found none there, and two in moves, which the simulation had dealt for thousands of seeds: that checks that a shard heals, and not that it works while one zone is away.
