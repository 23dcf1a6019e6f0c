# Keep cold days in a bucket, behind stubs

## Problem, and how we knew

Each day lay three times on the stores' disks. A review's estimate for 150 million series and 13 months was 1.5 PB of SSD, at about four times the price of one copy in a bucket.

Three things made it hard. Replicas' blocks are different files with the same samples. `Apply` reads blocks to compare a resent sample, so a bucket's outage could stop a shard.
And a read that waits while it holds a core and a view holds up other reads, and writes.

## Options

None of the losing ones was built. They were weighed by reading the code.

| Question | Option | Why, or why not |
| --- | --- | --- |
| What stands for a cold block | A sparse file with a bitmap (the review's) | A hole reads as damage. Scrubs, patrols, snapshots, splits and backups would each need a case for it |
| | Nothing local | Look-ups, prices, deletions and the trimming of spans would all need the bucket, some inside `Apply` |
| | **A stub: a sound file with every section but the data** | All of those work unchanged. It costs the tables' bytes on three disks |
| When a replica swaps | `Apply` cuts a checkpoint that swaps | It needs the stub inside `Apply`, and so the bucket or a large entry |
| | **In its own time, as a compaction** | It goes by the state in the checkpoint whose blocks it replaces, so no race with `Apply` or a snapshot exists |
| Which bytes to fetch | Work them out from the selectors | A second planner, which must know of tables, HA merges, hints and look-ups |
| | Fail at the first miss, and fetch ahead | Many rounds of 50 ms, one for each metric and shard |
| | **Scan once without the bytes, noting each miss** | One more pass over the directories finds just what any kind of read needs. Two rounds, or three if tables do not suit |
| A backfill into a cold day | Recall the day on all replicas first (the review's) | An import of one tenant would recall the whole year |
| | Warm three caches first | A restart empties a cache, and the replay then needs the bucket |
| | **`Apply` leaves the sample out, and the leader looks it up** | A second entry has those that were absent, as of an index. It holds unless a period has been listed since |
| Proof for the pruner | Age alone | A check that outlasts the delay would list a deleted object |
| | **A fence in each shard's log** | The leader names the keys of the upload that is under way, which the fence then spares |
| The library | Thanos's `objstore` | It brings Google's and Azure's SDKs, and backups would have two S3 clients. Its file is read into the minio client that they already use |

## Choice

The bold rows. What they cost:

- A read must fit a store's cache, or it gets 422.
- The cell file covers four days, so each day that goes cold has the earlier ones of its period downloaded again: 1.5 downloads for each upload.
- A stub cannot be rewritten inside `Apply`. So cold days are deleted only whole, and what a shorter retention has cut cannot be backfilled.
- A restored cluster never deletes in the folder of the one that it came from. That leaks, and cannot lose.

## What was measured

All on three cores of a shared machine, against SeaweedFS 4.18 on loopback, with 50 ms added to each request.

| What | Result |
| --- | --- |
| The flagship over 29 cold days of `small` | 0.41 s, and then 0.05 to 0.07 s. Local: 0.05 to 0.06 s. The same bytes |
| The same at a step that needs the samples | 1.8 s, and then 0.25 s. Local: 0.25 s |
| 400 days of 200 series, a tenth replaced each day, under live writes, with six kills of stores | All were in the bucket after 99 s. Each store went from 300 MB to 82 MB, of which 65 MB are its log. Five queries and a look-up gave the same bytes before, during and after. No write was retried, and the slowest took 102 ms |
| The same after a split and a move, and after a restore into an empty bucket | The same bytes. The split and the move made 32 requests, and no upload. A second backup copied 1.2 of 289 MB |
| A purge of one metric from those 400 days | 96 s |
| With no bucket: `BenchmarkPanels/week/flagship`, ms of CPU | Before: 33.6, 35.7, 36.3, 36.4, 35.9, 36.1. After: 34.7, 36.8, 36.9, 35.2, 33.4, 34.2 |

A cold month of `medium` was not timed, since it takes 18 GB. `BenchmarkApply` varied threefold on that machine, and showed no difference.

## What failed

- The first version looked for work among blocks and marked periods. A day whose samples were all in the head when it went cold had neither, and was never uploaded. The leader now saves a checkpoint whenever the boundary moves.
- The claims were plain JSON. The test that flips a bit in each request turned a time into a later one, and an object was never deleted. The same flip in another cluster's file would have dropped a claim. They are now gzipped, for the checksum.
- The pruner first asked only what the shards list. In seed 21, a store read a stub whose object had gone: with a delay of 20 s, one hung request is enough to be that late with a swap. Now every replica must say which stubs it has.
- The fence first ended every upload that was under way. Their objects then became strays, which called for the next fence. With a short delay that need never end. This was found by reading.
- Repeats of a cold query took 0.40, 0.43, 0.38 and only then 0.08 s, since heavy jobs go to the zones in turn, and each replica has its own cache. A cold job now always asks the same replica of each shard.
- A backfill behind a bucket that hangs got a 503 that said only `context canceled`, the error of its last attempt. The queue now keeps the one before.
- The seeded test once found a damaged object listed. The upload and the read-back had each flipped the same bit. That was the test's fault, which now flips different ones.

## Wrong guesses

- We first meant to keep scans of cold days out of shared passes, and then to pass misses between them. One condition in `View.Borrow` does it.
