# 810: Let shard 0's leader plan the windows, and log only rows

[811](811-widen-by-quotas-and-review-by-sizes.md) has the planner's policy, and [812](812-keep-the-meaning-of-limits-with-windows.md) the limits on series.

## Problem

Every query asked every triple of stores, though four calls in five were for one job. To keep a job on a few, all query nodes must agree on where that is before its first write. Nobody declares sizes, and thousands of jobs may begin in one second.

## Options

None of those that lost was built.

| Question | Option | Verdict |
| --- | --- | --- |
| Who plans | Each query node, with a compare-and-swap, as for the settings | Each would see the same emptiest triples, and none what the others have just granted |
| | `Apply`, from loads in the log | The policy could never change without a cluster version |
| | **Shard 0's leader** | Chosen. An entry has the rows and the position of the table that they were planned for. Loads are surveyed only while there are decisions to make |
| What a query node keeps | The rows that it has needed | "This key has no row" would need a call for each key of a tenant beyond its cap |
| | **A whole copy** | Chosen. It is immutable, in 256 buckets, so a change copies few rows and a look-up takes no lock: 50 ns among 10,000 keys, on a busy machine. A sum of all rows shows a copy from another history |
| What names a row | The labels' values | A checkpoint would keep the job and the namespace of deleted series, and a row would have no bound |
| | **Their hashes** | Chosen. Keys that collide share a row, which is harmless. `fanout placement` cannot list jobs, and must be given one |
| Small clusters | Windows everywhere | In the simulation, up to 1.07 times the mean on 1 to 7 triples, against 1.01, for little gain |
| | Windows from 8 triples on, always | No test or trial on a small cluster would run the protocol |
| | **Both, as `auto` and `windows`** | Chosen. Under `auto` a small cluster has no rows at all, so its writes are as before |

## Choice

Two flags in the settings carry the safety, and not the mode, whose default may change. `HasRows` is set once and never cleared, so under `hash` a node still asks, and a new key gets a row of the whole ring.
`BornWithRows` is set only by the first settings. Without it each row begins with the whole ring, where series from before may be. The store that offers the first settings cannot know how the shards were seeded, so shard 0 corrects them from its own state.

The seeder replays each target's arrival and end through the same planner, with real hashes. Every machine does so for all shards, and builds only its own.

**Measured.** 302 new jobs were first written at once, by 8 senders through 2 query nodes, to 96 stores that shared 3 cores. In four runs, a request took a median of 47 to 79 ms and at most 515, against 40 and 170 in the next scrape.
The slowest of each run took 0.44 to 1.04 s. Those over half a second came while a target grew from 200 series to 20,000, and its window was widened two or three times.

**Cost.** Rows are never removed, since shards keep them as fences. A tenant that makes up 25,000 jobs or namespaces therefore gets the plain hash for all later ones. Removing a row would need every shard's word that it has no series of the key.

## What failed

A review first kept every shard's list of keys until all had answered. Just after an upgrade each shard has every key, which would be 10 million entries for 25,000 keys on 402 shards. It now adds them up as they come, from 8 stores at a time.
