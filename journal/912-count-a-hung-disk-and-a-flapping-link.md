# Count a hung disk and a flapping link as a node's own faults

## Problem, and how we knew

A model that stressed 0.3.0 found two ways in which a ready query node failed reads that another would answer.

- **Its disk hung.** A reply of over 4 MiB waited for as long as the disk did, whatever its timeout.
- **Its links to two zones came and went,** while its own zone's store was cut off. It had heard of writes that the one replica in reach lacked, and failed a quarter of its reads. Its check tried only the least demanding read.

## Choice

Both go into the node's *horizon*, which it already compares with its peers'. So a fault that all have leaves all ready.

- Calls to the disk run on goroutines of their own. A request waits for one until its timeout, or for 5 s. While one hangs, no other begins. **It costs** a copy of each large reply.
- A fault that comes back within 30 s counts at once, and until it has been gone for 5 s. Meanwhile the node tells its peers that it has no horizon, so two such nodes do not both stay away.
- A read that finds no replica brings the next check forward.

## What failed

With links that were cut for 3 s in every 4.5, the first fix left 31 of 179 reads failing on a ready node. It had excused a replica that was too far behind for any read of the present, and two checks in a row took longer than each spell.
So a node that is behind what it has heard, and reaches no peer, now needs only one check: it can have heard that only by a link that has failed since.
