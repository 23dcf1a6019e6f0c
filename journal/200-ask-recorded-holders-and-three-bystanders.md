# Ask a shard's recorded holders and three bystanders, not every store

## Problem, and how we knew

Since [111](111-ask-every-store-and-name-the-founding.md) and [H3](bug-H3-init-asks-every-store.md), a replica heard from every store before it founded or forked its shard.
A first start so made N² links, and each turn of a store's loop went through N peers. 300 stores took 70 to 118 s on 32 cores ([175](175-keep-one-set-of-figures.md)).
And `fanout recover` needed all N stores to be up, which at 1,200 they seldom are.

## Options

Only the last was built.

| Whom to ask | Why not, or why |
| --- | --- |
| The three stores that the topology names | The shard may have moved since the disks in reach were written, or the file may have been edited. Both lost writes in [093](093-ask-every-store-before-a-rollback.md) |
| Every store, through a tree | As safe as before, and cheap. But one dead store still stops every founding and recovery |
| A fixed few, which keep a register | Each has N links, and its loop is linear in its peers. A register on disks can be old, like any disk |
| The holders that the topology has recorded | An edit by hand escapes the record, and a store's copy may be old |
| **Those, under a checksum, and three bystanders. At any doubt, every store** | An edit by hand costs the bound, and no safety |

## Choice

The checksum covers the version. An edit that moves a shard, and a second that undoes it, would otherwise leave a file that passes. The price is that any edit by hand which
raises the version, even of an address, makes every store then listed a witness of every shard for good. That is no worse than before.

`TestSearch` and `TestSearchOfCommands` now check after every event what asking all stores ensured: nobody founds or forks without a word from each store that has the shard's log.
They and the simulation run with no bystander, or one, since with three they would still ask all of their five stores. Four planted flaws drop the record, the checksum, the comparison of topologies and the bystanders.

1,200 stores and 12 query nodes are now ready after 18 to 30 s on 32 cores, and no store logs more than 32 lines. [203](203-idle-query-nodes-share-one-poll.md) has the runs. We did not try the old build at that size.

## What it costs

**One case is less safe, and no bounded set can close it.** The search found it in 5,529 states. The shard has moved from a to e. Then a, b and c are all restored or given `init`, and they and
the bystander all have the topology from before the move, while e is cut off. They begin a second history, where they used to wait for e. Whatever stores are left unasked, the shard can be on one of them with no trace elsewhere.
Both histories are kept. The fault model names the case.

## What failed

- The scenario with a bystander never ended. Two stores that had met as witnesses, and had nothing to report, answered each other's empty envelopes for ever. That bug was in 0.1.0 too: a store forgets strangers only if it has over six peers.
- The new invariant at first also counted an empty disk that copies the first log of two founders, and joins before they do. It asked no witness before this change either, and alone it can elect nobody.
