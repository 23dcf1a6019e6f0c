# A replica that starts asks both peers how far it had got

[037](037-repair-the-disk-then-run-plain-raft.md) replaces this mechanism.

## Problem, and how we knew

Raft takes a disk at its word. A replica that comes back from a backup, with a torn or damaged log, or empty, has
forgotten entries that it acknowledged and votes that it cast. With a lagging replica it makes a majority that has never
heard of an acknowledged write. An old disk looks exactly like a current one, so every start must be treated alike. And
etcd's library panics when a follower has less than its leader remembers.

## Options

Each row is the finished code with a few lines changed, run for seeds 1 to 100 of the simulation in
[testing.md](../docs/internals/testing.md), at 4ae0d86. A failing seed is counted under the first thing that went wrong.

| Option | Seeds that fail | How |
| --- | --- | --- |
| Trust the disk, as plain Raft does | 89 | 69 panics; 16 answers without acknowledged writes; 4 lost or different entries |
| Rejoin on the word of any one peer | 6 | lost or different entries |
| Ask both peers, but then vote freely | 17 | lost or different entries |
| Ask both, but the leader keeps its term | 85 | panics |
| Ask both, but answer at once | 100 | answers without acknowledged writes |
| Rejoin as a new member, by way of learner | not built | a change of membership needs a quorum of the old members, and after a restart of all three none may vote |
| **Ask both, hold to what they say, and start a new term** | **0** | |

## Choice

A node draws a random *boot* number when it starts, and believes only envelopes that echo it. Peers report their term
and the end of their log twice a second, so no question needs asking. Once both have reported, the replica takes

- the latest term as its own, with its vote counted as spent;
- the latest log end as its *floor*. Until its own log gets there it does not stand, and votes for no log that ends
  earlier. It answers only when it has applied a stamped entry beyond the floor.

Whatever was committed with its help is on one of the two others, so this is at least what it had promised. It can take
entries and acknowledge them at once. A leader that sees a follower's boot change has itself elected again, in one round
trip, since a new term is the only thing that makes Raft forget a follower's progress.

The other faults reduce to that one:

| Fault | Is treated as |
| --- | --- |
| A torn tail | an old disk |
| An empty folder, or a bad frame before good ones | an old disk that is known to be one: *lost*, until it reaches its floor |
| Damaged samples | no loss at all: the log still votes, while a peer's snapshot replaces the samples |
| A failed write or sync | a crash of Raft alone. Reads go on, and it starts again when a write succeeds |
| Two lost replicas | an impasse, named in every 503 and in `fanout status`. `fanout recover` goes on from the best log left |

**It costs availability.** With one store down, restarting a second stops the shard's writes until the first is back, or
is replaced by an empty one. That case cannot be told from an old disk beside a lagging replica. Two *old* disks cannot be
noticed at all. A flipped bit in the log can cost a copy of the store's shards, where mending one frame from a peer would do.
What would reopen it: storage with a counter that cannot go back, which would let a current disk prove itself. [032](032-stop-on-the-evidence-of-a-commit.md) changes how two bad disks are noticed, and [036](036-ask-every-voter.md) whom a replica asks during a move.

## What failed

The simulation found these in code that had passed its tests on real sockets:

- **A deleted replica looked like an empty disk.** After a move from a to d, a lagging c and an old b still counted on a,
  and the three revived the old group and lost writes (seed 693 at the time). A store now keeps a *grave* for each shard
  that has left, with the roster that replaced it.
- A store that lost its disk while a shard was leaving it never answered for that shard, and its peers waited for ever.
- A restarted leader's checkpoint was ahead of its saved commit index, so it would give no snapshot, and could commit
  nothing until it had.
- A floor was set by an uncommitted entry, whose only copy was then torn off. Nobody could be elected.
- A node with nothing to report never answered a new boot, so a retired store never learned that it was.

Other planted bugs, in the same 100 seeds: acknowledging before the sync fails 28, and not checking clocks 45. Leaving out
graves fails none, so it has a scripted test, which does fail.

## Wrong guesses

We planted "a live leader's word is enough", expecting a deposed leader to lose writes. No seed and no script failed: the
leader stands again when it sees the new boot, so the report that arrives no longer says that it leads. We kept the rule
that we can argue for, both peers.
