# Learn an unseen target's window from a few of its series

## Problem, and how we knew

At full size each cold query node [located about 50 million series](890-windows-at-full-size.md), and its senders fell two minutes behind. A node that had been cut off located 25,000 a second long afterwards.

Both have one cause. A request that brought a target without a hint had every one of its series searched for, on every candidate, and a target of `full` has 6,000. A search hashes the labels again, sorts them, and has each candidate build a table of the job's hashes.
A balancer gives each of six nodes a sixth of the targets in a scrape, so a node goes on meeting unseen ones for minutes. The node that had been cut off had simply met fewer. That is by reading and arithmetic: the run was not repeated.
A key with one generation was never searched for, unless the node had yet to copy the table. That was so for the requests that were waiting as it started.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Send the digests to the newest window | Wrong for every older target. A miss sends the shard's whole batch again, and the search follows all the same |
| Keep the hints on disk, or copy them from a peer | Nothing for a cold start of all nodes |
| Have each shard list its targets | A large job's targets are on all shards: about 5 million entries for each node at full size |
| Search for one series, by its hash | Each candidate still builds its table, of dead series too |
| **Ask for about three series by their digests** | One look-up each, in the table that writes use. It promises nothing, so it needs no log entry |

## Choice

The probes are spread over the target's series, and more are taken, up to eight, while that tells generations apart. If all that exist agree, the target gets its hint. Otherwise it is new or scattered, and is searched for as before.
Probes have a queue of their own for each shard, and a node that has just started waits up to 2 s for the table. Calls to a shard used to be 40 ms apart at full size, however few there were. Now they wait only beyond 5,000 a second.

`medium` was seeded with windows on 48 stores, aged for a day. The cluster was started, and three query nodes took three scrapes as fast as they could. All shared five cores of a machine at a load of about 100.
The builds ran in turn. The first run after each seeding cost the stores over twice as much, so it is marked. The last column is another seeding, by the plain hash.

| | Searching | Probing | The plain hash |
| --- | --- | --- | --- |
| Series searched for, in thousands | 698, 698, 692 | 2.5, 2.5, 4.1 | 0 |
| Calls to shards | 11,000 | 4,600 | 0 |
| Query nodes, s of CPU | (6.0), 4.6, 4.8 | 3.2, 3.4, 3.4 | (3.6), 2.6, 2.6, 3.0 |
| Stores, s of CPU | (35.6), 15.0, 15.8 | 12.1, 14.3, 13.4 | (31.3), 11.8, 11.4, 14.4 |

So a cold node went from 1.7 times the CPU of the plain hash to 1.2. A target here has 800 series, and at full size the same probes serve 6,000. Three earlier runs of each, beside the faults, had the same counts, and times too noisy to compare.

## What it costs, and what is left

A new target takes one more round trip, on the first node that meets it. The other nodes no longer search for it.

A fleet that arrived all at once, cut by series as Prometheus does, has many scattered targets until its pods are replaced. A cold node searches for those as before. The seeder brings a target at a time, so it has few.

A new series of a known target is found missing in the request's first round, and is sent in a second that waits for all of the first. To overlap them, parts would have to be cut while others are in the queues. That was not built. The second round goes to few shards and does not wait for the beat.

## Wrong guesses

The first test found no probes at all. Its node had not copied the table, and so took every key for a new one.
