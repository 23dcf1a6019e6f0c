# Merge the partials of long aggregations on stores

## Problem, and how we knew

On `full`, a new week of one job had a median of 46 ms and a p99 of 366 ([260](260-run-full-on-machines.md)). On the slice, whose stores have the same data, its evaluation has a median of 11 ms.
The stores did not explain that. Reads were priced at 5 ms a second on each, and on four of the six query nodes only 0.2% of the rules took over 100 ms.

A temporary build logged every stage of `week` on `medium`, aged. A week of one job moved 47 KB to and from *each* store on average, and 100 KB to 1 MB when grouped by route or bucket.
That hardly shrinks with more stores, since each has most of the groups, and an exact sum takes up to 16 bytes a cell. So from 134 stores, such a query brings 6 MB or more to one node at once.
The metrics of that run agree: each query node received 82 MB a second, and 187 under `day`. The slice asks seven stores and has no network, so it cannot show this.

## Options

| Option | |
| --- | --- |
| Compress the partials | The low halves of exact sums are noise. Not built |
| Round them | The bytes of an answer would depend on the replicas. Not built |
| Learn each shape's size from its replies | New queries have new shapes. Not built |
| **Send aggregations of many steps by way of the merging stores** | They were there for large fragments. A query node gets 12 partials, and not 134 |

[034](034-try-a-long-range-as-a-light-one.md) had taken small fragments away from the merging stores, to save the stores' CPU. It also changed their lane and batched them, and did not count bytes.

Three things had to change before ordinary queries could go that way:

- A merging store asked the first replica on its list. The query node now puts its own choice first, so turns among the zones and shedding still hold.
- A merging store that had lost a peer never pinged it again, and so never went back to it.
- A partial that is too large for a merging store failed the query. Its shards are now asked directly.

**It costs** one more hop, and a twelfth more bytes in all. On one machine there is no link to spare, so nothing is merged there.
One cold run of `standin` with merging, on 32 cores, failed 27% of the requests of its 110 s. None of 9 checked answers was wrong there, nor of 92 on `small` with 78 stores and a zone paused.

## Wrong guess

We began with the waits for batches and the rules' visits. But 1.5% of all rules passed 250 ms, and all of those were on the one query node that lost a fifth of its CPU to its host.
