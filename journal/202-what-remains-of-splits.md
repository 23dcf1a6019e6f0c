# What remains of splits, and of a topology that spreads itself

The splits have since been built: see [270](270-split-samples-by-hard-links.md), [271](271-split-as-little-as-evens-the-stores.md) and [275](275-read-across-a-split-at-the-old-pin.md). This was the plan.

At the time, nothing here had been built. [201](201-split-by-a-change-of-configuration.md) has the Raft side. `base/topology` has `Splits`, `Ranges` and `SplitTo`, but no file can hold a split yet.
Each step below leaves the product whole, and only the last lets a user split.

## Splits

| | Where | What |
| --- | --- | --- |
| 1 | `storage/samples` | `DB.Forget(ids)`: clear the series' bits, and start a new epoch, which voids cached selections. A forgotten id still reads its samples, so merges must skip what the last checkpoint has forgotten. A purge merges each day once, and rewrites the index |
| 2 | `store/shard` | The state has its `topology.Range`; a checkpoint without one gets it from `Ranges`. Implement `replica.Splitter`. `Bear` flushes as `reopen` does, hard-links a snapshot into the child, forgets the lower ids there, and checkpoints at `Split.Index`. `Shed` forgets the upper ids, narrows the range, takes `Split.Index` as applied, and changes `Contents`. Sort the ids into halves beforehand: hashing 2 million took 2.8 s. The child inherits ids, lineage, last stamp, settings, seal, expiry, change log and timeline. `Owner` must accept a parent's files |
| 3 | `cluster/write`, `ingest` | A batch names the range that it was cut for. `Apply` refuses a whole batch whose range is not inside its own, before it creates a series, and the receipt gives the range. `requestSeries` keeps its hash in place of a shard, and is cut again. Route by the feed's ranges, not the topology's. The queues, which `Config.Shards` sizes once, must grow |
| 4 | `cluster/feed` | A report has its range. A view is the shards whose ranges cover each hash once: a child enters it when any replica of the parent reports the narrower range, and replicas that report the wider one are then not used. The child's record starts from the parent's, no later than the split. Its history has the parent's root, and the parent's history as an ancestor. The `histories` file and the seal's minimum go by the view, and no longer by `len(Shards)` |
| 5 | `scatter`, `query`, `store/read.go` | A call names each shard's range, and `vouch` refuses another. A query that meets a new view starts over, as after a change of history. A partial's `ShardSet` is checked against its view. Cached extents stay valid, but a version that lacks the child takes the parent's, capped at the split |
| 6 | pins | A pin of the parent below `Split.Index` pins the child at the split, since it has the same log up to there. Otherwise pin again |
| 7 | HA | A group's deciding shard is that which owns the group's hash. The child keeps the rulings and sweeps of its own groups and series, and a copy of all targets. A claim names its range, as a batch does |
| 8 | backups | The catalogue has each snapshot's range and the splits. `backup` takes a parent again until the ranges cover each hash once. `restore` needs a topology whose splits begin with the backup's, and gives seeds only to shards that the backup has |
| 9 | `store`, `cmd` | Once the cluster version allows, a store calls `Group.Split` each second for the shards that it leads. Delete `errShardCount`, `identity.Shards` and the count in `reloadTopology`, and refuse a topology whose splits do not continue the last. Put `Splits` into the file, and call `Ranges` in `Validate` |
| 10 | `rebalance`, `resize` | `rebalance` calls `SplitTo` when a zone has more stores than shards, and levels by width of range. Shrinking only moves: shards never merge. `fanout resize` asks the running `fanout up`, which starts the new stores, saves the topology, waits for the placement, stops retired stores, and rewrites `cluster.json` |

Add splits to `TestSimulation` before step 9, and a fault that grows from 3 stores to 24 with step 10.

## A topology that spreads itself

[280](280-hand-the-topology-over-in-two-phases.md) has what was built from this.

- `fanout rebalance --url` first fetches the cluster's topology, and refuses a file that is older or differs. It signs the new text with `--authority`, and appends the signature as a comment.
- The node that is handed it checks the signature against the authorities in its own credentials, so a node's key signs nothing. Without credentials it needs a flag, since its HTTP port may be public while its RPC port is not.
- That node pushes it to every node of the old and the new version, and names those that have not taken it. Each node saves it in its data folder, and at a start uses the newer of that and `--topology`.
- A node that was away asks one peer at its start, and then one at random every 30 s.
- `--join HOST` dials without the peer's name, which `Identity.admit` must allow, and takes any certificate of the cluster.

That would also nearly close the case that [200](200-ask-recorded-holders-and-three-bystanders.md) left, since bystanders would no longer keep an old topology.
