# Split a Raft group by a change of its configuration

## Problem, and how we knew

The number of shards is fixed, so a cluster that began small must start again. Of all that a split needs, the birth of the child's Raft group can lose the most: every rule of
[037](037-repair-the-disk-then-run-plain-raft.md) assumes that a group begins with `fanout init`. So it was built and searched first. [202](202-what-remains-of-splits.md) has the rest.

Before that, the decisions on polls, histories and forks moved from `Group` to a `survey`, a value that can change nothing, and yielding became a phase. A pledge did not.
A replica that has pledged still polls, repairs and tells its peers that it has joined, and the pledge outlasts a restart, so it is no step of that sequence.
Four of the searches then had up to 0.6% more states, and the others that we compared as many as before. We think that this is the new phase in reports, but did not confirm it.

## Options

Only the chosen ones were built, but each loser of the second table is a planted flaw.

| A split is | Why not, or why |
| --- | --- |
| A command inside the machine's `Apply` | Only the machine would know that the shard has split. A replica must know while its machine is damaged or missing, and so must a recovery, of a peer's log. `Apply` would also have to wait for the log's goroutine |
| **A change of the configuration, with two calls to the machine** | Snapshots, backups, reports and tombstones carry it for nothing, and Raft keeps it apart from moves. A configuration grows by about 40 bytes for each ancestor and child |

| Question | Loser | Choice |
| --- | --- | --- |
| Does a child poll? | Always: one dead store stops it. Never: an old disk loses entries | Not if the split is younger than the process |
| A holder restarts in mid-split, beside a dead store | The child waits for the dead one, although the parent does not | The parent's mark says how far children have been born |
| A refilled parent replays an old split | The child looks whole, and two lost disks go unnoticed | The log remembers to where it was refilled |
| A parent skips its split by a snapshot | The empty child counts as a lost disk, so one real loss stops the shard | It does only if the parent's disk was lost |
| A fork goes back to before the split | Two shards own the same hashes | Refused while any store has the child. It could instead keep the split, which we did not build |

The child may move before a slow holder has borne it. That holder's child is then like any replica that was paused, so no guard was needed.

## How it is checked

`TestSearchOfSplits` runs the real core for both shards, with model machines of two hashes. Each step of a store takes a round, so a crash can fall between any two.
`TestTheSearchRefutesFlawedSplits` plants 19 flaws. That for stale writers is in the model machine, since the real one cannot split yet: it shows only that the invariant can fail.
`TestAShardSplitsIntoFour` has grandchildren, on real goroutines and files. The search has none, and `TestSimulation` has no splits, so no test cuts the power or fills a disk in mid-split.

## What failed

The search found two flaws of ours.

- A child that the parent's mark proved new joined without any poll. That is safe for Raft, but the child could have run elsewhere for hours, and would have answered without those writes. It now polls, and may spare one silent voter. (8,117 states.)
- A restored child was not opened, since it seemed to await its birth. So nobody spoke for it, and a parent from before the split took its hashes back. (49 states.)

## Wrong guesses

We expected that a store which holds off an empty child would be enough. But the topology may put the child on a store that the parent reaches only later, and there an empty child is open before the split.
So a birth also takes over an empty replica.
