# Split as little as evens the stores, and split before moving

## Problem, and how we knew

`fanout rebalance` levelled the count of shards. With 21 shards on 42 stores, half of the stores would hold twice as much as the others, and three shards on 24 stores would leave 15 empty.
But a shard never merges, and each one adds a batch to every write and a part to every query.

## Options

The counts are of shards. The chosen row's come from `TestGrowingSplitsOnlyAsFarAsItMust`. The other rows were worked out, and not built.

| Split until | 3 stores to 24 | 21 to 42 | 3 to 1,200 | Fullest store over emptiest |
| --- | --- | --- | --- | --- |
| no store is empty, as [202](202-what-remains-of-splits.md) planned | 8 | 21 | 400 | 2 |
| there is a shard for each store, as in a new cluster | 24 | 42 | 1,200 | 1 in the first two, and over 1.125 in the third |
| **the stores of a zone are within an eighth** | 16 | 28 | 1,744 | at most 1.125 |

It levels by moves, halves the widest shard of the fullest store, and repeats. Only a zone that has grown asks for splits, so the replacement of a dead store plans none, and shrinking only moves.

A leader would begin a move as soon as it had the topology, and a split waits for a move. A parent would then be copied whole, and its children copied again. So a move now waits up to 20 s for its shard's next split.
It cannot wait for ever: a dead store or a full disk stops a split, and the move is the cure.

`fanout resize` talks to `fanout up` through two files in the cluster's folder. A port would let any user of the machine resize the cluster, and a socket's path may have only 108 bytes.

## The slice doubles

    CORES=22-31 STORE_CORES=0-21 RESIZE=42,125 SEED_FLAGS="--history 8d --end +20s --seed 4711" \
        scripts/measure.sh slice --mix week --seed 4711 --fault none --warm-up 90s --duration 170s --timeout 20s --checks 20

This ran once, on 32 cores with the data in memory, where copying and syncing cost little. The stores had 22 cores before and after, and not the usual 13.

| 21 stores become 42, under 600 queries, 417 rules and 500,000 samples a second | Limit | Measured |
| --- | --- | --- |
| Time to resize | | 28 s |
| Failed queries and rules, of 171,000 | 0 | 0 |
| Wrong answers, of 61 checked | 0 | 0 |
| Dashboards' p99; in the worst 10 s | 2 s | 28 ms; 140 ms |
| The sender that was furthest behind | 10 s | 3.6 s, against 2 s before |
| Series on a store at the end | within 20% | 546,240 to 628,390, or 15% |

Writes had a p99 of 615 ms over the whole run, which misses the 500 ms of a steady cluster. The slowest took 1.9 s.
The shares of the hashes are equal, so the 15% probably comes from how series fall: those of one target that differ only in their names share a hash.
