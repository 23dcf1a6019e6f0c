# 841: Let narrow fragments queue, leave and be hedged by themselves

## Problem, and how we knew

With [summaries](840-skip-shards-by-their-summaries.md), a job's fragment asks two to six stores. Caps, admission, hedging and batching all took a fragment to be an equal share for every store. The first four were found by reading the code, and the last under load.

| Assumption | What that means for a narrow fragment |
| --- | --- |
| A cap is the budget over all shards | It was sent three times, or refused for "one shard's part" |
| One window for each class | A crowd on one job held every place, and everybody was refused |
| Stores are compared within a job of four or more | Of two stores, none was ever found to lag |
| A batch saves messages | It waited up to 40 ms, or a rule's 50, and shared no message |
| Shared rows wait for cores among the replies | The crowd had other people's cached panels refused |

## Options

For admission, only the last was built.

| | Why not |
| --- | --- |
| A window for each triple, and a fragment takes a place in all of its own | The soundest, but each estimate of a wait and each refusal would have to be by triple too |
| One more set of queues, for triples that are found hot | Finding them takes delays, which come after the harm |
| Queues for each set of shards | A store is in about 18 windows, so a broad overload would put 18 times the least window on it |
| **Queues for each first triple** | Fragments that share a queue share a store. A store is in about four |

For a crowded window, in a simulation of 48 stores in which the crowd asks 1.5 times what one replica can do (`TestACrowdedWindowGetsTheCoresOfAllItsReplicas`):

| | Late jobs |
| --- | --- |
| Shedding alone, against the running median of the class | 82 of the last 2,500 took over 100 ms |
| **Also go to the replica with the fewest calls under way** | Under 25 of all 5,000 took over 30 ms, in each of 20 runs |

For shared rows: `day` on `medium`, aged, on 48 stores, at 200 queries a second and 600 in the incident. All had five cores of a machine that others were filling, so it was an overload. Each is **one run**, and only shows a direction.

| | Failed | Of those outside the incident | Answered a second |
| --- | --- | --- | --- |
| The plain hash | 86% | 83% | 68 |
| Windows | 50% | 48% | 299 |
| **Windows, a queue for operators over shared rows, and rows weighed against the shards asked** | 29% | 24% | 410 |

At a fifth of that rate, with a zone paused, nothing failed, and none of 125 checked answers was wrong.

## Choice

The rows in bold, and caps as in [docs/skipping.md](../docs/internals/skipping.md#uneven-shards). Nothing is narrow in a cluster of under 24 shards.

- Wide fragments still read a crowded window's stores, and so take as long as its queue's target of 250 to 800 ms.
- In a broad overload a store may have four times as many heavy fragments as before, since no window closes below one.
- Narrow and wide jobs share the credit for hedges. On that busy machine they used all of its 4%.

## Flat cost

CPU time of one query of a job with 24 series, on the query node and the stores together, without HTTP. The stores ran in one process, on a clock that stood still (`go test ./internal/query -run CostOfASmall -flat.stores N`).
Each cell is the range of three rounds, on a busy machine. The second row had two more runs on 24 stores, with 198 to 295 and 19 to 35 µs, and one more on 1,200, with 185 to 266 and 34 to 35.

| µs | 24 stores, `no-store` | 1,200 | 24 stores, cached | 1,200 |
| --- | --- | --- | --- | --- |
| Each read checks each shard's lease and pin | 178 to 185 | 213 to 239 | 18 to 19 | 60 to 71 |
| **It checks one holder that is as weak as any** | 200 to 217 | 138 to 207 | 19 to 24 | 18 to 22 |

Four more costs grew with the cluster, and were removed without being timed one by one. A reply from a panel's owner had the end of every shard's log. A refusal went through all shards every 25 ms until each had reported.
A view was built every 25 ms, whatever its size. And the cache bridged gaps as if a fragment asked all shards.

**What is not flat.** These do not grow with the queries, but a cluster that is awake pays them for each store:

- Each query node polls each store every 400 ms, and each shard ticks. On 300 stores with two query nodes, the stores used 2.0 cores at 200 small queries a second, and 2.6 at 600.
- A read that catches up polls every store. That is bounded at an eighth of a core, and stops under a steady load.
- A round of read indexes asks every shard, since a write that was just acknowledged may have brought the job to any. Rules that are due together share it.
- Each file of the cache has the end of every shard's log.

## Wrong guesses

- We expected the stores of the window to be what a crowd fills first. It was the query nodes' queue of replies.
- We first let every site's window close to a quarter of the least size. On a machine that was short of cores, a lone crowd was then held to four light fragments. Now that needs four sites that queue.
