# 883: How pulses could stop reaching every shard (not built)

**Problem.** [Every shard gets every pulse](710-every-shard-gets-every-pulse.md), and a request waits for all. Placement keeps a job on few shards, but its HA sender still writes to every one.
This entry is reasoned, and nothing in it was built. [1033](1033-pulses-cost-a-store-no-more-in-a-large-cluster.md) measured the cost.

**What grows.** A query node sends a sender's pulse once, and a shard's queue puts the parts of many requests into one batch. So entries do not grow with requests, and each shard takes at most one pulse a second for each sender and query node.
But no shard is ever idle, each keeps every group's ledger, and a write is as slow as the slowest shard of the cluster, and fails with any one.

| Option | Verdict |
| --- | --- |
| Acknowledge once the samples' shards have committed, and send the rest later | No. The sender's resend is the only retry, so a query node that dies would leave shards with different leaders for good |
| Send a pulse only every few seconds to shards without samples | No. Turns depend on each second, so shards would date a takeover differently |
| Turns for each job | No. A healthy pair would have a leader for each job |
| **Send pulses only to the shards that a group has joined** | The one to build |

**The design.** Shard 0's table gets a row for each group: the ranges that it has joined, which only grow. The first is the group's *home*, by its hash. Pulses go to those ranges, with the row's length.

1. A shard refuses to create a copy of a group whose ledger it lacks, as it does a series that belongs elsewhere.
2. The query node has shard 0 add that range to the row.
3. It commits the longer row on the home. From then on the home refuses pulses that come with a shorter row, so every later acknowledged pulse has gone to the new shard too. The reply has the home's ledger at that entry.
4. It commits that ledger on the new shard, which adds any pulses that it has had meanwhile. Ledgers are sets of pulses, so the order does not matter, and any query node may repeat these steps.

A split copies ledgers, as today. A cluster that already has copies begins each row with the whole ring.

**What it would gain.** A sender's writes would need only the shards that have its series, and one more. That helps a fleet of many small groups. A group with hundreds of jobs joins nearly all shards anyway, and so do its requests, since Prometheus mixes all jobs in each.
The ledger's bound on sealed pulses differs a little between shards, so step 4 needs a model with faults first.
