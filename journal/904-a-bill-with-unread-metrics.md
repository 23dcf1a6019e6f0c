# The bill counts reads on the query nodes

## The problem

An operator could see which metrics were large, and which queries were costly, but not which metrics nobody reads.

## The options

| Option | Why not, or what it costs |
| --- | --- |
| Count on the stores, by series | It would be exact for any selector. But 94% of dashboards' queries come from a cache and reach no store, and it writes in the hottest loop |
| Keep the record in shard 0 | It would outlive restarts, but needs a new kind of entry for what is only advice |
| **Each query node notes the names in its plans** | Chosen. One lock and a map for each query, which we did not time. A restart forgets, so the bill says from when it knows |

"Unread" leads people to drop data, so each doubt moves that time up: a restart, a full record, and a node that does not answer.

A selector without a name could be reading any metric. Counting it for all would let one such query blank the list, so it is reported beside the list.
