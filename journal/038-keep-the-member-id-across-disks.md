# A store keeps its member id, whatever its disk

This goes with [037](037-repair-the-disk-then-run-plain-raft.md), and tries an option that [009](009-ask-both-peers.md) rejected unbuilt.

## Problem, and how we knew

Both bugs that lost writes ([036](036-ask-every-voter.md), and seed 2410 of the simulation) were an emptied store that came back under its old Raft id.
etcd, CockroachDB and TiKV write the id on the disk. An empty disk is then a new member, which has promised nothing: the leader removes its predecessor and
adds it as a learner. A reviewer estimated that this would delete 600 to 800 lines.

## Options

We built the two forms as edits over the real core at `80be57d`, and let [the search](039-search-every-placement-of-faults.md) judge them. The edits are a model,
not a product: they keep the number, and make an empty disk take the steps that a new id would force on it. The leader takes away its predecessor's vote as soon
as it hears of the empty disk, which runs no Raft until that is committed, and then becomes a learner and at last a voter. That flatters the design a little, since
the empty disk still answers its peers' polls in its predecessor's name.

    go test ./test/planted -run 'TestTheSearch/.*member' -plant -v

| | An old disk | An empty disk, while the third store is demoted |
| --- | --- | --- |
| An id for each disk, and a disk that has one is trusted, as in etcd | **One restart breaks the invariant:** the store runs Raft without an entry that it helped to commit | not reached |
| An id for each disk, and every start still polls and repairs | safe, as now | **One restart stops the shard for good,** even after the third store has returned |
| An id for each *start* | not built: after a power cut of two stores no quorum of the old members is left to admit anyone | |
| **One id for each store, and every start polls and repairs** | safe | heals |

## Choice

**An old disk brings its id with it.** So an id on the disk does nothing for half of what Fanout promises, and the poll and the repair must stay. They are the lines
that the new id was meant to delete.

Once they exist, an empty disk is just the oldest disk, and needs no mechanism of its own. A new id would add one, and a worse one. Replacing a member takes a quorum of
the *old* members, and of two voters the lost one is half. Repair needs only the other voter's log, which holds every commit.

**It costs** care in the one place where an empty disk differs: it knows no configuration, so it must learn whom to poll from stores that have a log. The search finds the
flaw if that rule is taken out. We would reopen this if old disks were declared the operator's error. The first row is then the simpler design, and needs no demotion either.
