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
