# Keep syncs on the event loop, for now

## Problem, and how we knew

A store's loop did nothing while it synced its log. A write needs several turns of that loop, and under load each turn has a sync. Read indexes, which every rule takes, need no disk and waited as well.
Our benchmarks run in memory, and never showed it. [TX5](bug-TX5-a-very-slow-disk-beside-a-dead-store.md) did.

The roofline is 1.5 syncs for a write, which is half of the one under way and its own, and none for a read index.

## Options

In the simulation, with 100 writes a second to three shards. Each sync takes from half to one and a half times its mean. Times are the median and p99 in ms, from one seed.

| A sync's mean, ms | Write, syncs on the loop | Beside it | Read index, on the loop | Beside it |
| --- | --- | --- | --- | --- |
| 5 | 8, 23 | 7, 12 | 7, 19 | 0, 1 |
| 20 | 89, 141 | 33, 52 | 63, 99 | 0, 14 |
| 100 | 568, 801 | 163, 269 | 366, 571 | 0, 80 |
| 400 | 2,154, 2,994 | 684, 1,062 | 1,374, 2,051 | 0, 453 |

| The longest stall of writes, s | On the loop | Beside it |
| --- | --- | --- |
| A leader's disk hangs | 2.0 | 0.9 |
| TX5: an election needs a disk of 1.5 s a sync | 12.3 | 12.6 |
| TX5: it needs two of 0.9 s | 9.5 | 6.5 |

## Choice

**Syncs stay on the loop, and TX5 stays open.** The other design is the commit "Sync appended entries beside the event loop", which the next commit removes. It is at the roofline, and should come back. These stand in its way:

- `TestAQueryNodeBearsWitnessAgainstWrongClocks` fails: after all three stores are killed, the first choice is not elected. Most likely its log is the shortest, since it sends entries before it writes them.
- `TestALeaderThatSleptThroughAMoveLosesNoWrite` fails at its own seed, and at none of nine others: a move beside a slow disk takes a little over its 9 s.
- The search ends each sync at once, so it does not interleave them with other events. It was not run to its end, and no fault of the checker was run at all.

With syncs of 5 ms, the gain is about 10 ms. That did not justify a change to the log's rules with those gaps.

## The other design

It uses Raft's `AsyncStorageWrites`, but only for writes that add proposals to the end of a log, and for cuts of its start. Terms, votes, configurations, truncations and repairs are still written on the loop, after the syncs before them.
Entries enter a log only once they are synced, so the code of repairs and histories sees what it always saw. Where all syncs take under 0.2 ms, as in memory, they stay on the loop.

One argument had leaned on the loop's waiting. A follower may acknowledge an entry, lose its disk and poll the leader, all within the leader's sync. The leader then counts an acknowledgement that the repair has not copied.
So a store ends its syncs before it answers a new incarnation (`TestARepairCopiesWhatTheLeaderWasStillSyncing`).

A leader whose disk hangs now goes on sending heartbeats, so it must hand over by itself. It does after 0.7 s.

## What failed

- Cutting the log on the loop. That now waited for two syncs more, while the peers' timers no longer stood still in theirs. With all disks at 0.4 s, followers deposed their leader.
- With a hung disk, the first shard's handover brought a new term, whose write stopped the loop before the other shards had passed. That took 2.6 s. For a moment, a leader that hands over for that reason takes in no new term.
- A leader handed over to a follower that had died 0.6 s before, and writes paused for it. A quorum must now have answered within the last tick or two. That rule stays.
- Saving a committed configuration in a write of its own cost a slow disk one more sync for each shard. It now shares the write that learns of the commit.

## Wrong guesses

We expected this to end TX5. But the sync under way, the vote, the first entry and the write are four syncs in a row, so no design meets 5 s at 1.5 s each.

We blamed it for a write that `TestAFolderThatIsPutBackIsJudgedBeforeItsSnapshotComes` lost at 3 seeds of 10. The old code lost it too, at 1 of 40. After two old disks, a repair keeps a copy of entries that a second voter also had at its start.
It read that from reports, which a store drops when another of its shards gives way. It now remembers (`TestAFolderThatIsPutBackIsJudgedByItsPollThoughReportsAreDropped`).
