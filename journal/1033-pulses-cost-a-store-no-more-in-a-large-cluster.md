# 1033: Pulses cost a store no more in a large cluster

**Question.** [Every shard gets every pulse](710-every-shard-gets-every-pulse.md), even where a sender's job is on six stores. Does that need [the design of 883](883-pulses-in-a-large-cluster.md)?

Each pair had one job of 20 series, with placement by windows, and each sender wrote once a second through one of two query nodes. That is the worst case, since without pulses most shards would be idle.
The lone senders sent the same requests, with an ordinary label in place of the replica's. Each figure is one run of 20 s, with the whole cluster on four cores that other work shared.

| Stores | Senders | A store's millicores: lone, pairs | Both query nodes' cores | A write's median, ms |
| --- | --- | --- | --- | --- |
| 21 | 10 | 8.1, 14.0 | 0.05, 0.07 | 7, 21 |
| 21 | 100 | 24.9, 38.0 | 0.14, 0.22 | 8, 43 |
| 21 | 500 | 31.9, 37.8 | 0.34, 0.37 | 30, 42 |
| 300 | 10 | 4.6, 7.7 | 0.20, 0.34 | 12, 300 |
| 300 | 100 | 5.5, 10.1 | 0.29, 0.56 | 5, 218 |

**A store pays less in the larger cluster.** Nearly all of the cost is the entries, and a query node sends each leader at most a batch in each round once its budget is spent. A cluster whose shards all get samples pays for those already.
The pulses themselves took about 10 µs each of a store's time, in a profile of the third row. That grows with the senders, and with the query nodes that each writes to. A thousand senders that each reach six would take an estimated 6% of a core.

**A write takes a round and the slowest shard's commit,** as does any request that mixes many jobs. The four cores were nearly full in the last two rows.

**Choice.** Nothing was changed. 883 would help many thousands of small groups, or small senders that need quick answers.
