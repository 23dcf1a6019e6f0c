# Split shards only with the promises of most stores

This narrows the cost that [280](280-hand-the-topology-over-in-two-phases.md) accepted.

## Problem, and how we knew

A hand-over needed only the nodes in reach, so two on two sides of a partition could both succeed. If each split shards, one shard's number could go to different hashes, and no later topology could unite them.
The runbook only warned against it.

## Options

Only the last was built.

| Option | Outcome |
| --- | --- |
| Keep the warning | An operator may not know of the partition, or of the other change |
| A majority for every hand-over | `fanout recover` needs a new topology just when many stores may be away |
| **A majority only for new splits** | Any other two changes can be united by a higher version. A split can wait |

## Choice

Over half of the stores that have shards must promise, so any two hand-overs with splits meet at some store. An ordinary promise lapses after 30 s. A promise of splits does not, since the node that leads may have been cut off
between the two phases, together with stores that have split. It ends when the store hears the decision, or has as many splits.

## What it costs

- A hand-over that was cut short blocks other splits until it is repeated, or the nodes that refuse are restarted.
- The promise is kept only in memory. Two sets of splits are still possible if a hand-over is cut between its phases, every store that promised on the larger side restarts, and other splits are handed over there before the cut heals.
- Nothing checks files that an operator copies.

`TestOnlyAMajorityOfTheStoresTakesNewSplits` and `TestAPromiseOfSplitsDoesNotLapse` check the two rules, and a planted flaw lets half of the stores split.
