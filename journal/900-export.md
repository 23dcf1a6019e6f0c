# Export writes blocks from remote read

## The problem

The only way out of a cluster was remote read, and only Fanout reads its backups.

## The options

| Option | Why not, or what it costs |
| --- | --- |
| Convert a backup's files | It needs a second reader of every stored format, and would have to merge HA pairs and fetch cold days by itself |
| Remote read into Prometheus's head, and let its compactor write the block | It encodes every sample again, and holds a whole day in memory |
| **Remote read, with its chunks kept as they are** | Chosen. The chunks wait in a file, and only labels and offsets are sorted. The query node does the encoding |

A day is the unit of progress. The record lies beside the blocks, so that a bucket can be resumed from any machine. A block's name enters the record before its first file is written, so no attempt leaves one that the next does not know.

We thought of names derived from the day, with no record. But an open day has to be written again, and Thanos and Mimir cache a block by its name.

## Measured

`small` on three stores, on a busy machine, once, with replies of up to 32 MiB: 409,243,861 samples in 72 s, which is the number that was seeded. The command used 13 s of CPU, and the query node 67 s.
So the query node's encoder bounds the rate, at about 6 million samples a second for each core. Replies of that size also made the node refuse many reads for lack of memory, and replies of 8 MiB, the size now, did so too while the machine was overloaded. The command waits and tries again.
