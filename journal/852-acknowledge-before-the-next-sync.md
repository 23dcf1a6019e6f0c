# Acknowledge what a slow sync has saved before the next begins

This adds to [198](198-keep-syncs-on-the-event-loop-for-now.md).

## Problem, and how we knew

A store's event loop does nothing while it syncs. Under steady writes every turn of the loop had a sync, and a write needs six turns: to be proposed, to hear the followers, to commit, to be applied and so on.
So a new leader with syncs of 700 ms gave way for being held up before it had acknowledged anything, and so did the next ([K57](bug-K57-other-stalls-of-writes.md)).

The roofline is one and a half syncs: half of the one under way, and the write's own.

## Options

In the simulation, with all three disks alike and four writes in the time of a sync. These are a write's mean times, in ms.

| A sync, ms | As it was | Syncs beside the loop, from 198, at another load | **A pause after each slow sync** |
| --- | --- | --- | --- |
| 20 | 116 | 33 | **34** |
| 100 | 596 | 163 | **159** |

K57's disks take 700 ms while their store leads. These are the longest stalls, in seconds, over 8 or 16 seeds. A query node asks who leads in all but the first row.

| Each row adds to the last | Stall |
| --- | --- |
| As it was | 6.9 to 13.3 |
| [Followers replace the leader](850-replace-a-leader-between-ticks.md) | 7.0 to 14.2 |
| A new leader does not give way before it has acknowledged a write | 5.8 to 12.6 |
| Proposals wait out the pause, the new leader's first tick among them | 3.8 to 8.4 |
| **So do other leaders' entries, and no leader steps down during the pause** | **2.4 to 3.1** |

## Choice

The followers sync while the leader does, so their answers are waiting when its sync ends. To commit, apply and acknowledge then takes about a millisecond, if no new sync begins. So for that long, new entries wait in a list.
To Raft that is only a late proposal or a late message, and no rule of the log changes. That is why it won over syncs beside the loop, which need new arguments for repairs. Read indexes still wait for the sync under way.

The pause is at most a quarter of the sync, and 25 ms. It is lost when the followers are slower than the leader. Disks that sync in under 4 ms never pause.

## What stays

**[TX5](bug-TX5-a-very-slow-disk-beside-a-dead-store.md) stays open.** Beside a dead leader, a follower with syncs of 1.5 s now gives up on it by its ping and not by its ticks. The stall fell from between 12 and 14.7 s to between 7.7 and 9 s.
Its disk then syncs, one after another, what was under way, the old leader's last entries, its vote, the new leader's first entry, its tick, and the write. The vote and the write alone take 3 s, so no design reaches 2 s.
To get under 5 s, a leader would have to take writes before it has applied an entry of its term, and so before it knows which series the shard has.

## What failed

- **Letting a follower that is held up campaign at once, when its leader says that it has stepped down.** With two slow disks, most seeds fell from 8.5 to 6.5 s, but two of eight rose to 11.7 and 13.4 s.
- **Giving a new leader's first two entries one sync, on any disk.** Quick disks gain nothing, and it changed the course of every seeded test. `TestRestartsAreNotTakenForANamesake` then failed at one seed of 64:
  a store that returns got its vote back just before a restarted peer had heard it, and that peer compared logs again, as it is meant to. The pause does the same for slow disks alone.
