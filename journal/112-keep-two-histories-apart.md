# Keep two histories apart, unless one has provably ended

**This rule is replaced** by [H2](essay-histories.md#clocks-cannot-rank-histories): no term ranks two histories, and a replica that gives way keeps its files. And `init` no longer ties a cluster to its first stores
([H3](bug-H3-init-asks-every-store.md)), and knows a second founding by a mark ([HX2](essay-histories.md#founding)). What follows says how things were.

## Problem, and how we knew

A fork's term comes from the time, and the later term erased the earlier history ([093](093-ask-every-store-before-a-rollback.md)). On real processes, one run each, with one disk of the other history put back:

| Case | Before | After |
| --- | --- | --- |
| Two rollbacks, the first with all clocks a day ahead | 439 of 1,037 lost, with every node ready | 0 of 1,177. The disk is kept apart, and its store says so |
| The same with right clocks | not run | 0 of 1,143. The disk is refilled |
| All three stores are emptied and founded again | writes stopped | 0 of 1,100. The disk is kept apart |

In the simulation, two rollbacks whose clocks showed the same second had one term, and replicas then differed. So they did after a second founding.

## Options

Only the chosen one was built.

| | Why not, or why |
| --- | --- |
| A fork names its ancestors | Two rollbacks to one backup are siblings, and their stores have no trace of each other |
| The history with more stores wins | Three that were founded by mistake are as many as the right three. One original disk is fewer than two new ones, and may be the only copy |
| Never discard a history | Every old disk from before a fork would need an operator |
| **Discard it only if the term is earlier, and it has provably ended** | It has if the replica gave a pledge, if the fork descends from it, or if two of its own holders have left it. A wrong clock then costs an operator's step, and no data |

## Choice

The last. The digest of a history's founders is replaced by a random identity, which the first leader commits, also after a rollback. The digest was the same for a second founding on the same stores, and
since [111](111-ask-every-store-and-name-the-founding.md) `init` then allowed no other.

It costs one entry at a shard's first election. And a disk from before a rollback or a second fork is no longer refilled while the third store is down, since one store's word is not enough.

## Wrong guesses

We expected the leader to demote a store that is kept apart. It does not, since their link works. So a peer that restarts waits for that store, and says why. We left that.

The terms still come from clocks. Without them, about half of all old disks that are put back would need an operator.

## What a fifth attack found

"The fork descends from it" was no evidence that a history had ended. Every recovery descends from the shard's first history, and a rollback passed for that until it had drawn its identity. So in a shard
that had never forked, one disk with a fork erased any number of replicas. On real processes under load, one run each:

| Case | Before | After |
| --- | --- | --- |
| The shard moves to three new stores while one of the old is down. The old three are started with the first topology, two of them empty, and recovered as they ask. Then they get the current topology | 1,481 of 2,532 lost, with every node ready | 0 of 1,612 |
| The same, where the shard has two new stores | 1,260 of 2,335 lost | 0 of 1,643 |
| A rollback is stopped before its first leader, and two of the original folders are put back | both logs erased | 0 of 594 |
| Two stores start without their volumes, the third is recovered, and both volumes come back at once | both logs erased | 0 of 517 |
| A removed store is listed again, its partner loses its disk, and the third is cut off ([111](111-ask-every-store-and-name-the-founding.md#what-stays)) | 302 of 3,882 lost | 0 of 3,893 |

Now one store's word is enough only if the fork kept the replica's whole log, or if the replica has saved the fork's term and one of the histories has had no leader since. In every case above the stores report a second history,
and "after" is counted once the unwanted folders have been moved aside. The price is an operator's step for a disk with written-off entries that returns while the third store is down.

We did not keep a copy of what a replica discards. Its newest entries are in a log that it shares with other shards, and nothing could read such a copy back. So two abandoned disks that wrong clocks rank later still erase the third.

Moving the folders aside did not end the stop, if those stores had no part in the shard: once empty they had nothing to report, and their last report stood. A replica now keeps writing to such a store, and forgets its report when it restarts.

Two races kept a store from starting, and lost nothing. A `recover` at that moment put a file into a folder that the store was removing. And a store that was started just after its predecessor was killed found its port
still taken, which failed `TestRecoverFromOneDisk` once in 36 runs on a loaded machine. A node now waits up to 5 s for a port.

## What a sixth attack found

"The fork kept its whole log" compared terms first. A second recovery keeps a position in the first one's era, which is later than all of a history that never forked. So the first case above, with `recover` run twice,
again erased the shard: 2,121 of 3,374 acknowledged writes were lost, with every node ready. The check is now the one by which a replica decides to discard its data: no later index, and no era in between. Nothing is erased then.
The price is that a disk which has missed a recovery, even a refused one that got its pledges, needs the word of both other stores.

Query nodes took any store that claimed a shard for a holder. Until the two histories met, 12 of 12 reads counted the fork's 66 samples, of well over 1,000, although the shard's own stores were healthy. And in the second in which those had stopped,
and the others had yet to read the new topology, the fork acknowledged 60 and 71 writes in two runs of four. A replica now reports its history, and a query node ignores one that two of the shard's listed stores contradict.

## What a seventh attack found

On real processes under load:

| Case | Before | After |
| --- | --- | --- |
| A `recover` is refused after one pledge. Before there is a leader again, one folder of an earlier, abandoned fork is put back | both good logs erased, with 645 acknowledged writes | 0 of 739 lost, once that folder is moved aside again |
| Stores that the shard has left have forked it, and a query node restarts 40 times | 147 of 5,715 lost, and 2 answers from the fork | 0 of 6,331 and of 6,293, and no such answer |
| A backfill while one of the three stores has another history | 204, from two replicas | 503 |

"It has saved the fork's term" was true of any later term, and so of a pledge to any later recovery. The term must now be of the fork's own era, or be in the replica's log.

A query node believed whichever store answered it first, and kept that store as the leader. Holding back such a report mended only the reads: 91 of 5,608 writes were still lost.
It now also takes no store's word about the leader until it can tell that store's history, and gives up a leader that is outvoted later.
Waiting until each store had answered or failed made a start beside two silent stores take 10 s, so the wait ends after 1.6 s.

## What an eighth attack found

On real processes under load:

| Case | Before | After |
| --- | --- | --- |
| One store lags. The other two come up without their volumes, and get `fanout init`. Later the volumes come back | the shard went on without about 300 acknowledged writes, with every node ready. With the volumes back, it stopped | it waits; 0 of 1,006 lost |
| Stores that the shard has left are recovered while its own stores have no leader | 4 of 1,350 and 3 of 1,316 lost, and none in a third run | 0 in four runs |

A log from `init` passed for a complete one. It now counts as a lost disk beside any log that has had a leader. We first counted only two such logs, which cannot both be true, since one of them must have voted.
But `init` on one store beside an empty one still lost 305 of 1,091. The price of counting each is a needless stop if a store misses a new cluster's first election, and a peer loses its disk before that store has caught up or lost its vote.

A query node knew a store's history only from its last report, which can be 400 ms old. One that was already looking for a leader found the fork's within that time. The receipt now names the history.
