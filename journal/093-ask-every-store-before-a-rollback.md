# Ask every store before a rollback, and order forks by time

## Problem, and how we knew

Somebody who had not written [091](091-fork-only-with-every-quorum.md) attacked it on real processes, with six writers whose acknowledgements were recorded. One run each:

| Case | Before | After |
| --- | --- | --- |
| A shard is to move to three new stores, which are restored first | they rolled back, and the old three erased themselves: 637 of 1,589 lost | 0 of 1,788 |
| The same with `fanout init` | 1,319 of 1,457 lost | refused |
| A second recovery, on the store that the first left out, beside an empty disk; then the third store returns | the first fork had the greater random term in some shard: 112 of 1,127 lost | 0 of 1,034 |
| A recovery on an old disk, from when a peer had no vote, beside a new store and cut off from the leader | 584 of 4,982 lost | refused; 0 of 5,156 |
| A store misses two forks | it kept entries that the first had dropped, and never joined again | it copies a peer |

Random cuts, pauses, restarts, moves and commands on six stores then left one replica behind for good. The simulation gave the same picture when a replica had given a pledge to a store that
left the shard: nobody asked that store any more how its attempt had ended. Now the replica does.

The search had missed these because it deals one command a run, and rolls back only what it then writes off.

## Options

Only the chosen ones were built.

| To keep a rollback from a running shard | Why not, or why |
| --- | --- |
| A replica that has a leader ignores a fork | It would obey during its next election |
| Ask the holders that the backup names | The shard may have moved since |
| **Ask every store of the topology** | A rollback waits for the last store to start. Queries need every shard anyway |

## Choice

That, and five small rules. A recovery's term comes from the time, as a rollback's did. A holder without a vote counts towards the quorum that a fork may not leave out. A replica whose
last commit is from an earlier era than what a fork kept is copied afresh. A recovery needs samples that reach the best log, since a store that joined before its copy ended ([092](092-let-the-log-join-before-the-samples.md))
has only the log; in the simulation such a recovery was neither refused nor done after 10 s. `init` takes only a topology's first version.

That left the case of 091, which takes one lost disk and one cut link. The second attack, below, closed it.

## What failed

The rule on eras at first applied at every step. A fresh snapshot can be older than both forks, so the replica threw away each copy that it made. The simulated shards under load soon save a later one, and
only real processes showed it. The rule now applies once for each fork.

A recovery's term at first came from one wall clock. With that clock an hour behind, the third case above still lost 227 of 1,218. A rollback took the latest of three, so one clock that was a
day ahead let its disks erase the next rollback. Now a recovery needs two clocks that agree, and a rollback takes the median.

## A second attack

Somebody else then attacked these mends in the same way. One run each:

| Case | Before | After |
| --- | --- | --- |
| A store forks, and dies before its partner hears. It starts empty, the old history goes on, and then its disk is put back | both good replicas erased themselves: 438 of 1,221 lost | 0 of 1,304 |
| Stores are restored in turn. One is cut off, and hears of each peer's seed but not of its filling | it rolled back alone, and the shard answered nothing more | 0 of 5,126 |
| The case of 091 | 205 of 4,988 lost | refused; 0 of 4,706. With the absent store out of the topology, 0 of 4,790 |
| The same, with the other voter's disk empty at the recovery, and lost again | 216 of 1,230 lost | refused; 0 of 898 |
| `init` on new stores, with a topology that was edited by hand and still says version 1 | 1,286 of 1,564 lost | see the third attack |

So a fork that the old history has overtaken is void, and a rollback asks for its peers' seeds twice.

| To close the case of 091 | Why not, or why |
| --- | --- |
| An empty disk waits for every holder | Beside a dead store, a lost disk would stop the shard. An old disk would still get through |
| Query nodes remember the fork | They restart and are cut off too |
| **Refuse to leave out a store that may be one of two voters, while the topology lists it** | It costs nothing until an operator is needed anyway, who must then start that store on an empty folder, or remove it. An old disk at the recovery still hides that it is such a voter |

From two voters, the search `1,1,0,heal+recover` now passes in 3,570,139 states. Without the refusal it fails after 2,179,998.

A founded store could ask every other, as a rollback does. Then no new cluster could start a shard while any store is down, and all pairs of stores would connect. We left that.

The first rule on void forks was not enough. If the old history went on without the partner, then the partner and the disk that was put back revived the fork, in the simulation. So a log that ends at a fork waits for every holder.

Counting only recent reports of seeds was our first idea. It would have made an invariant depend on a clock.

## A third attack

A third person mended `init`, and attacked the second mends. One run each:

| Case | Before | After |
| --- | --- | --- |
| `init` with a topology that still says version 1 | 1,286 of 1,564 lost | refused; 0 of 1,823 |
| The same, where `init` reaches no node | a query answered with 40 of 273 samples; emptying the new stores left the shard without data | both histories stop; 0 of 2,399 once the new stores are emptied |
| The same, and for 8 s the query nodes reach only the new stores | not run | **1,107 of 3,531 lost** |
| The absent voter is out of the recovering store's topology, but not yet its partner's | 217 of 4,883 lost | refused |
| The store that forked restarts at once, beside a dead one | it waited for that one. A second recovery reported success, and then the partner waited | the second recovery ends the wait |
| A fork that nobody heard of comes back after a later one | that replica never joined | it copies a peer |
| An old disk at the recovery hides that the absent store is one of two voters | 234 of 1,216 lost | **not mended:** 226 of 1,234 |

| Against a second founding | Why not, or why |
| --- | --- |
| Refuse another placement under the same version | The new stores have seen no other, and the old ones are given version 2 |
| **`init` asks every node's health probe for a digest of its placement** | It needs no credentials, and prevents all harm. But a node that is down, or serves HTTPS, does not say |
| **A configuration names its founders** | It keeps the first history whatever `init` saw. But it acts only when the two meet |

Four tests had taken the absent store out of one topology alone, which is the fourth case. They now take it out of both, and each still fails without the rule that it is for.
The search takes no store out of the topology, so only the simulation and real processes check a recovery that does.

[111](111-ask-every-store-and-name-the-founding.md) mends the two cases that were left, and replaces the rule on two voters. [112](112-keep-two-histories-apart.md) replaces the founders, and no longer lets the time alone decide.
111's mend of a second founding has since been undone: see [H3](bug-H3-init-asks-every-store.md).
