# Keep one account of a peer's health

## Problem

Four places judged a peer's silence for reads, each with bounds of its own and its own way to allow for a stall of the judging node.

| | Before | Now |
| --- | --- | --- |
| Hedging | 40 ms, 300 ms, and 1.2 s with 50 checks counted by each query; a map of the stores that other queries had given up | late, silent, lost |
| A merging store | a quarter of that | silent |
| The feed | 1.2 s, and then six views in a row | lost |
| Query nodes that help each other | 500 ms | silent |
| A link | a goroutine that looked every 1.25 s | dropped once the peer is lost and 5 s have passed |
| Slow stores | a second map in `scatter` | the peer is shunned |

## Choice

`transport.Peer` has one timer and one state: prompt, late, silent or lost. The bounds are hedging's ([008](008-hedge-on-silence.md)), and still grow with the time that all peers take to answer pings.
The timer counts the 50 checks, so a node that was paused itself blames nobody, and the state only worsens until the peer is heard, so a hedge is not recalled because the bounds have moved.
Every poll of the feed carries a ping. A paused store is therefore asked last within half a second, even if no query has met it.

We made no measurement of latency for this; the fault scenarios for pauses, cuts, stragglers and lossy links pass as before.

**It costs** a timer that fires 100 times a second for each peer that owes an answer, for at most a few seconds. Writes and Raft still have bounds of their own.

The feed's six views had also covered a link that broke while this node was paused, whose first poll then fails although the store is well. A failed poll is now repeated once before it counts.
