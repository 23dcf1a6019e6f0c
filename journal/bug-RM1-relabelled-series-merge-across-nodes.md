# RM1: Relabelling merges series that reach different query nodes (open)

**Found by** the model that wrote the relabelling.

**How it shows.** `drop_labels: [pod]` makes one series of two. A query node that sees both refuses them. If each goes to its own node, both are stored, as one series.

**Cause.** Only the shard sees all samples of a series, and it gets the labels as they are after relabelling.

**What was tried.** Comparing within a request misses nearly all, since Prometheus deals series to requests by their hash. Each node now remembers the origins that it has seen, which finds a merge soon behind a balancer, and never where each sender has its own node.

**What a fix needs.** The shard must store a hash of each changed series' origin, in its log and its checkpoints. That was not tried.

**Test.** `decode.TestKnownRelabellingMergesNoSeriesThatReachTwoNodes`.
