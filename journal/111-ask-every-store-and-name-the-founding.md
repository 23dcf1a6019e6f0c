# Recover only with every store, and let a cluster's name fix where it is founded

**The second half is undone.** A cluster's name no longer has a digest, and `init` no longer refuses the second case below. A founded replica now waits for every store of its topology, so that loss can happen again if the edit
drops the old stores, and no query node remembers them: see [H3](bug-H3-init-asks-every-store.md). The rule for `recover` stands ([H18](essay-histories.md#recovery)).

## Problem, and how we knew

Three attacks ([093](093-ask-every-store-before-a-rollback.md)) each found new losses, since each mend guessed from the disks in reach which absent store could matter. Two were left. On real processes, one run each:

| Case | Before | After |
| --- | --- | --- |
| An old disk at a recovery hides that the absent store is one of two voters, and is then lost | 226 of 1,234 lost | refused; 0 of 1,056 |
| `init` on new stores with a topology that was edited by hand; it reaches no node, and the query nodes reach only those stores | 1,107 of 3,531 lost | refused; 0 of 1,931 |

## Options

Only the chosen ones were built.

| `recover` | Why not, or why |
| --- | --- |
| Suspect more stores of being one of two voters | An old disk can hide any fact that the guess rests on |
| Hear every store of the shard | The shard may have moved since the time of the disks in reach |
| **Hear every store of the topology, as a rollback does** | It guesses nothing. But any dead store, also of another shard, must first be started on an empty folder or removed |

| `init` | Why not, or why |
| --- | --- |
| Refuse unless every node answers | None of a new cluster's runs yet |
| A founded replica waits to hear every store | All pairs of stores would connect, and the edit may have dropped the old stores |
| Query nodes remember a shard's history | They can be new, or lose their folders |
| **The cluster's name ends in a digest of its first shards** | It needs no network. Other shards need another name, which nodes, folders and credentials already refuse. A topology that is written by hand needs one more edit, which `init` spells out |

## Choice

The last of each. The guess is deleted. A recovery now asks for pledges only when nothing else is lacking, so the usual refusal stops no replica.
Running clusters keep their names: only `init` checks them.

## What failed

Hearing every store was not enough. A backer that was cut off before it heard the outcome took the forking store's empty disk for the end of the attempt, and the two revived the old history.
We found that by reasoning, and the simulation showed it on the earlier code. A replica that has saved a fork's term now polls every listed store of the shard, until it knows what became of the fork.

## What stays

A store that was removed for a recovery, and is listed again with its old folder, knows nothing of the fork. That was mended later: see [H18](essay-histories.md#recovery).
