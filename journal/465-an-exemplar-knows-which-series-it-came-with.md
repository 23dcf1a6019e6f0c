# An exemplar knows which series it came with

**Problem.** A query node that missed a deletion could ask only whether a series exists. If it had been written again, the old exemplars were back ([K39](bug-K39-exemplars-from-a-node-that-was-away.md)). For the same reason they could not be saved ([K24](bug-K24-exemplars-are-lost-at-a-restart.md)): each stopped node misses deletions.

**Options.**

| Option | Outcome |
| --- | --- |
| Drop all exemplars after a missed deletion | Not built. It takes other tenants' |
| Shards keep the selectors, or the hashes, of their deletions | Not built. Selectors have the leaked text, and any bounded list fails a node that was away for long |
| Compare an exemplar's time with its series' first sample | Not built. A series may be written again at the same times |
| Exemplars in the shards' logs | Not built. It needs a second kind of stored data in snapshots, splits, backups and the purge |
| Date each exemplar by its shard's count of series | Chosen |

**Choice.** A shard numbers its series in order, and a series that is written again gets a new number. Each receipt has the next one, and the node keeps that with the exemplar. Whenever it hears of a deletion, it asks a replica for the numbers of all its series. One that has reached an exemplar's is a later series. The shards keep nothing new, and even a lagging replica's answer is proof.

Prometheus sends exemplars apart from their samples, so a request may have no sample for an exemplar's shard. The node's last receipt will not do, since the series may have been created through another node since. So it sends an empty batch, which the fence of K6 covers too.

**Cost.** Up to 5 bytes in each receipt, from cluster version 3. A request with only exemplars waits for a commit, and can get 503. After each deletion, and at a start if there has ever been one, a node sends 20 bytes for each series that has exemplars, and writes its file anew. None of that was timed.

Since [773](773-exemplars-live-in-their-series-shard.md), exemplars are in their series' shard.
