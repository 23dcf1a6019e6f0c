# Search every placement of a few faults, over the real core

## Problem, and how we knew

Each of the two bugs that lost writes showed in one seed of the simulation in thousands, and bursts of faults aimed at moves found neither
([036](036-ask-every-voter.md)). Each needs two or three faults, one of them within a single round trip. Chance is bad at that.

## Options

| | Why not, or why |
| --- | --- |
| More seeds | 60,000 had missed the second bug |
| A model in TLA+ | Not built. It would cover every order of messages, but not the code: the first bug was a fallback that no model would have had |
| Every order of messages, over the real core | Not built. Reports go to every peer on every beat, so the orders multiply before any fault is dealt |
| **Messages move in rounds; every placement of a few faults between rounds** | Runs the real core, log format and Raft library |

## Choice

A core is a function of its disk and its events, so the search never copies one. It remembers where each event led from each state, and replays a path to try a new event.
States are compared by a 64-bit digest of every field, Raft's own included. A fault is a restart of any store, with its own disk, an empty one or one of two old ones, or any split
of the network in two. The invariants of [replication.md](../docs/internals/replication.md) are checked after every event.

A bound gives the restarts, the splits, how many of those may strike while messages are in flight, and how a run ends. With `heal` the shard must be whole again. With
`join` the run stops once the restarted store has polled, and that store also meets every further split. At `b09fb7b`, **14,740,440 states showed no violation**:

    go test ./internal/replica -timeout 0 -v -run 'TestSearch/^move$' -search 1,1,1,join

| The search begins with | `1,1,1,join` | Other bounds |
| --- | --- | --- |
| three voters | 367,079 | `2,0,1,heal` 356,140; `1,1,0,heal` 144,296 |
| a demotion | 468,588 | `2,0,1,heal` 452,228; `1,1,0,heal` 143,744 |
| two voters | 130,186 | |
| a promotion | 375,001 | `2,0,0,heal` 66,616; `1,1,0,heal` 145,290 |
| a follower's move | 4,881,368 | `2,0,0,heal` 220,975 |
| the leader's move | 3,961,883 | `1,0,1,heal` 30,037 |
| the move of a silent store | 2,913,496 | `1,0,1,heal` 27,406 |
| a move of two replicas | not run | `1,0,1,heal` 56,107 |

That took about 20 minutes with four threads on a crowded machine. The default bounds have one fault, and take 7 s there. Seeds 1 to 4,000 of the simulation passed at `80be57d`.

`test/planted` lays flaws over the source, and the search must refute each. The counts are from single runs while the search was being finished, and vary with the threads' order.

| Planted | Bound | Found after |
| --- | --- | --- |
| **An empty disk takes the word of stores that have no log** (seed 2410) | `1,0,0,join` | 8,367 states |
| **One of four voters hears only two others** (seed 83807) | `1,1,1,join` | 1,424,101, by the same story as that seed; 1,784,054 in the finished search |
| The poll leaves out the outgoing voter | `1,1,1,join` | 331,047 |
| The poll leaves out the voters of a proposed configuration | `1,1,1,join` | 311,310 |
| A replica may vote again in the polled term | `1,1,1,join` | 921 |
| A replica joins before it has copied the best log | `1,0,0,heal` | 41 |

**It leaves out** other orders of messages, one-way cuts, torn writes, cut logs, stores that read different topologies, and `fanout recover`. The simulation has all but the last, which has scripts.
The default bounds do not reach the second old bug, so run the larger ones after any change to the protocol.

## What failed

The search first passed with three of these flaws planted, and each miss showed a gap in it.

- The second old bug needs the network to change again as the emptied store returns. A second split anywhere was too dear, so a restarted store now meets every split at once.
- The outgoing voter matters only if a store hears of its own demotion, so a search now begins there.
- Messages on a cut link always arrived in the end, even from a store that had crashed, and brought word of the commit. Now they may be lost.

One planted flaw was **not found** until [091](091-fork-only-with-every-quorum.md): a store that drops its tombstone, at `1,1,0,join` of the leader's move. Nor do the scripted tests of moves notice. We have not shown whether a
larger bound finds it, or whether the rule that asks the topology's new stores now covers the same ground.
