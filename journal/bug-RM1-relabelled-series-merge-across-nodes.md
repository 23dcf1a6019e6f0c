# RM1: Relabelling merges series that reach different query nodes (fixed)

**Found by** the model that wrote the relabelling.

**How it shows.** `drop_labels: [pod]` makes one series of two. A query node that sees both refuses them. If each goes to its own node, both are stored, as one series.

**Cause.** Only the shard sees all samples of a series, and it gets the labels as they are after relabelling.

**What was tried.** Comparing within a request misses nearly all, since Prometheus deals series to requests by their hash. Each node then remembered the origins that it had seen, which found a merge soon behind a balancer, and never where each sender has its own node.

**Fix.** A changed sample travels with a hash of the labels that it was sent with, in a list beside the batch's records. The shard keeps a hold for each such series, in its checkpoints, until the seal has passed it (`store/shard/holds.go`).
The query nodes' memory is deleted. Before cluster version 4 no label is changed, since no shard could check it.

| Choice | Why |
| --- | --- |
| A list in the entry's header, and not a field of each record | The records' encoders and their fast paths stay as they are. A batch without changed series has no list |
| A bit for each series with a hold | An unchanged sample costs one test of a bit in a shard that has holds, and nothing in any other |
| Neither of two changed series is stored, and not the first | Each HA sender has its own copy. Two copies could keep different series, and a takeover would join them |
| An unchanged series no longer displaces a changed one at once | That joined the two at one point, where `rate` was wrong |
| The hold remembers the latest refused time | A late marker frees the series, and a delayed copy of a refused sample would then be stored |
| The hash as a hidden label (not built) | Two stored series would show the same labels, which every reader would have to handle |

**Cost.** The shard cannot tell a backfill's samples from an unchanged series'. So a changed series that begins within 5 minutes of its last imported sample is refused until those have passed.
`TestStoredSamplesOfRelabelledSeriesNeverOverlap` checks the rule with random senders, resends and restarts.

That rule was [replaced](1190-let-a-series-have-tenures.md) before any release had it.
