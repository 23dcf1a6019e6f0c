# Hand the topology over in two phases, signed by the authority

## Problem, and how we knew

Every change of the topology had to be copied to every machine, and a node that missed it stayed behind until somebody noticed. Two cases in the fault model begin with such nodes.
[202](202-what-remains-of-splits.md) sketched a topology that spreads itself. It left open what happens when two operators hand over different files with one version.

## Options

Only the last of each table was built.

| Against two files with one version | Why not, or why |
| --- | --- |
| Reserve the version in shard 0 | `fanout recover` needs a new topology just when shard 0 may have no quorum. It would need a flag that skips the check, to be used in the worst hour |
| Each node takes the first, and refuses the second | The cluster ends up divided, and two different splits can never be reconciled |
| **All nodes in reach check it and promise, and then all take it** | Needs no quorum. It also turns a store's lack of memory from a line in that store's log into a refusal of the command |

| For a node that was away | Why not, or why |
| --- | --- |
| Hellos and polls carry the version | Changes the handshake and the feed. A link that survives a pause has no new hello |
| Ask a random peer over the usual link | Links stay open, so in time there are N² of them, which [200](200-ask-recorded-holders-and-three-bystanders.md) had just removed |
| **Ask a random peer every 10 s, over a link that is then closed** | One handshake for each node in 10 s, whatever the size of the cluster |

## Choice

- Only what was handed over spreads. Those who copy files keep control of when each node gets one, and the faults that withhold a topology still do so. The price is that a node with only `--join` misses a version that was only copied. It logs that.
- A node whose disk refuses the copy adopts the topology anyway, and saves it later, since a new topology is how a full store is relieved.
- A damaged copy is ignored and fetched again. A `--topology` that differs from the copy under one version stops the start, since nothing says which is right.
- `rebalance` hands over before it writes its file, so a refused command can be run again. `fanout topology --url` repairs a file that has fallen behind.

With 150 stores and a query node on 4 cores, with credentials and a topology of 22 kB, `fanout rebalance --url` took 1.19, 1.02 and 1.13 s to bring a version to all 151.
That is with no shard to move. From a single node, as when the one that leads a hand-over dies, asking alone reached all of 32 nodes in 78 simulated seconds, in one run. We did not measure 1,200 stores, or the idle cost of asking.

## What it costs

Two hand-overs on two sides of a partition can both succeed. Nodes then log that two topologies have one version, and a higher version mends it, unless the two made different splits.
Copied files had the same flaw. [341](341-split-only-with-most-stores.md) narrows this.

## What the design had missed

- `fanout up` writes new ports into its file under the next version. After a hand-over from another copy of the file, that would have been a second topology with the same version. It now first takes over its query nodes' saved copy.
- The runbooks have edits by hand, which `rebalance` might undo, and a node that has joined has no file to receive them. Hence `fanout spread`.

## A first start under an edited topology

In [260](260-run-full-on-machines.md), 402 stores waited for each other without saying why, and logged 700 lines each. A replica logged each change of its list of awaited stores.
It now logs that list at most every 30 s. Its status names the edit as the cause, and the store's log and `fanout status` give the remedy once.

| 90 stores on 4 cores, edited topology, one run each | Lines a store: median, most |
| --- | --- |
| Before | 155, 272 |
| After | 15, 24 |

The wait itself is the same: those starts took 47 and 31 s, where 150 stores with a valid checksum took 10 s.
