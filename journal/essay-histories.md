# A shard's histories have ancestors, and no rank

`fanout init`, `fanout recover` and a rollback by `fanout restore` each begin a new *history* of a shard, outside Raft's rules. When disks of two histories meet, something must decide between them. We spent three entries
([093](093-ask-every-store-before-a-rollback.md), [111](111-ask-every-store-and-name-the-founding.md) and [112](112-keep-two-histories-apart.md)) on ranking them by time before we gave that up.

## Clocks cannot rank histories

A fork's Raft term came from the time of the command. The later term won, and the loser was erased. After two rollbacks, one old disk erased both good logs, and 100 of 100 writes were lost (H2). Two slow clocks at a second recovery lost 100 of 100 as well (H17).
And two disks of an abandoned history, which wrong clocks had ranked later, made the third replica erase itself (HX4).

Each history now has a random identity and a list of its ancestors. A fork's term is past its parent's by a random amount, and says nothing about any other history. Replicas of different histories ignore each other, unless one only has to follow the other's fork.
A replica gives way if two of its holders are in histories that descend from its own or are running a related one, or if `fanout recover` chooses another. Above all, **a replica that gives way first sets its samples and log aside,** as a data folder that `fanout status` names.
`TestSearch` fails if a replica ever drops a committed entry without doing so. The median of seeds, `trustedTime` and `missedAFork` were deleted.

The copy takes the shard's room until an operator deletes it, the replica fetches all files afresh, and the store's other shards wait while the log is copied. If all three stores restart, one with a disk of a sibling history, the shard now waits for `fanout recover`, where right clocks used to settle it.
If the abandoned history descends from the wanted one, the third replica does give way, since that is just how a rollback looks.

Naming histories in reports was not enough. A copy of files resumes for up to ten minutes, and its source could come back on a folder of another history meanwhile (HX5). Each excerpt of a log now names its history, in 8 bytes, and a snapshot must be of the replica's history or of what its last fork kept.
Ancestors cannot decide that, because a copy that was set aside has none.

## Recovery

`fanout recover` commits a log without a quorum, and so it acknowledged 3,000 samples that were waiting on one disk (H16). Those writes now get 503 before the fork. On a store that the shard had yet to reach, the command hung and kept the shard down even after Ctrl-C (H11).
It is now refused there, gives up after 20 s without progress, and ends with its command.

It also trusted the disks in reach to say whether an absent store mattered. A store that it had left out revived the old history, and 50 of 100 writes were lost (H18). It is now refused while any listed store is silent. But a store that was removed and then listed again with its old folder
could do the same. Refusing to reuse a name would not hold for a topology that is edited by hand. A removal and a return are two versions of the topology, though, so a leader records each version, and a replica whose topology is two versions further polls every listed store.
If the version rises by two while a shard has no leader, a replica that restarts then waits for a dead holder. An operator who goes back to the old file, version and all, meets [H21](bug-H21-go-by-the-shards-own-stores.md).

The manual's steps for going back to a copy passed their test, which took them all in one instant. With 10 s between steps they failed, because the store that stopped first lost its vote (HX6). The store with the copy now starts first, and the test takes its time.

## Founding

A second `fanout init` must not found a shard twice, so a new replica hears every store first ([H3](bug-H3-init-asks-every-store.md)). A folder from `init` counted as a lost disk only while its term was 1, and after a refused `recover` two such folders let a shard go on without 300 acknowledged writes (HX2).
`init` now leaves a random mark, and the first leader commits the founders' marks, at about 15 bytes for each shard in each sync of the log.

Hearing every store had a cost that only showed at scale (PX1). A peer was never forgotten, so 300 stores on 32 cores took minutes to start, and then wrote 220,000 samples a second with every core busy. 120 idle stores used 2.6 cores, with 242 sockets each.
A store with over six peers now hangs up on those that share no shard with it and have said nothing for 5 s, and three loops are no longer quadratic. A cluster's first start still takes work that grows with the square of its stores.
Hanging up left a ping owed for ever, which made the peer count as lost (AY1), so it now forgets the ping.

## Empty disks between histories

An empty replica belongs to the first history that it hears of, and the simulations of operators found four ways in which that went wrong.

- In one seed in a hundred it waited for good for a history that no store had any more (GY4). It now also gives way if two holders of the other history run it.
- It then gave way at each round trip, between a newer configuration and stores that lacked it (GY7). Staying only while a peer had that configuration was tried, and did not end the loop. A replica without a log now never gives way within one history.
- In seed 540, two empty replicas passed between them a commit from a history that was gone, and took its absence for a loss (GZ3). A leader's word overrules that, but only Raft said who leads, and they ran none. So reports say it too.
- A deposed leader's report then hid the real loss of two disks (GV3). Its word now counts only while a quorum runs Raft in its term.
