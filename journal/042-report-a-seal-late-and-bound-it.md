# Report a seal only when every query node must respect it

## Problem, and how we knew

A query node demanded of a replica the writes behind *its own* seal. One that was cut off with a zone, or restarted beside a stale
replica, had an old seal, and so answered a window without a sample that another node had already reported as sealed.

The fault checker did not object, since it held each answer to its own header. Held to the highest seal that any client had seen, the
old code broke *repeatable* 369 times in `seal-minority` and 147 times in `seal-survivor` (`--late-window 30s --series 300 --rate 40`, seed 1, one run each).

A last replica cannot tell dead peers from a partition. So the question is what a query node can *prove* about the seals that others have reported.

## Options

Only the last two were built. The others were rejected by argument.

| Option | Why not, or what it cost |
| --- | --- |
| Assume that all before the late window may be sealed | A healthy follower is always a little behind that, and a last replica would refuse every range that crosses it, such as a week's dashboard. It also breaks when the late window is shortened on the other side |
| The same, but only for a query whose whole window is that old | The sealed steps of a longer range would still come and go |
| Keep the seal on the query node's disk | It says nothing of other nodes, and the folder may be empty |
| Intersect quorums of replicas' reports | It needs no clock, but its proof has to follow replicas through moves |
| Report every seal 2 s late, and treat what is known as a lease on the bound | No wrong answer. But after a partition had healed, the header stayed up to 58 s behind for 2 s more, which broke the rule *seal* 122 times in `seal-minority` |
| **The same, but report at once what all query nodes have learned** | no violation |

## Choice

`internal/feed/seal.go` has the argument. The bound is the least of three: a leader's seal, the highest seal that the query nodes have learned,
and a replica's clocks less the late window. Each covers a case that the others do not: a dead query node, a shard without a quorum, a minority.

The third is the only one that knows the late window. So the seal heeds a shorter window only once the leader has seen all three replicas apply it.

It costs:

- A call from each query node to each other, three times a second.
- While a query node is down, the header trails by 2 s more, and a query node that starts is ready 2 s later.
- While a query node is down *and* a shard is electing a leader, a query that crosses the seal may wait for the election.
- With one replica left *and* a query node down or restarted, ranges that cross the seal get 503.
- A shorter late window has no effect while any replica is away.

## What failed

Letting a node repeat at once what another had *reported* mended `seal-minority`. It did not mend `seal-survivor`, where all query nodes are behind together (184 violations of *seal*).

## Wrong guesses

The delay looked harmless, since the checker allows the header 8 s. But a node that has been cut off is behind by the whole partition until the delay has passed.

This was later changed by [145](145-report-only-a-settled-seal.md).
