# Front-code and compress a build side, and price the join

## Problem, and how we knew

On 300 stores with 25,000 targets, one step of `sum by (team) (rate(http_requests_total[5m]) * on (instance) group_left (team) kube_pod_info)`
moved 89 MB and took 220 ms. The flagship's moved 70 KB, at about the same price, and `explain` expected 3.6 MiB. The panel was the first to fail in each
overload. Its build side was a hash table of 886 KB, 35 bytes a row, and each of 100 stores got all of it with every refresh.

## Options

For one step of that build side. Figures marked * are estimates, and those options were not built.

| Option | Bytes to each store | What it costs |
| --- | --- | --- |
| Nothing | 886,000 | |
| Hashes of 64 bits in place of signatures | 230,000* | two signatures can collide, and the answer is then wrong |
| A perfect hash, and the root checks which rows were used | 70,000* | still a matter of chance, and a second way to run the join when the check fails |
| Aggregate by instance on the stores, and join at the root | 400,000* from each | a store has series of over half of all instances, and this grows with the steps |
| Keep build sides on the stores | near 0* | a cache to invalidate, and each refresh has new steps |
| Sort and front-code signatures, and write equal payloads once | 335,000 | a binary search in place of a hash |
| **That, compressed with Zstandard** | **61,000** | and 0.5 ms on each store to inflate it |

`go test ./internal/query/root -run xxx -bench Side`, before and after. Two runs of each, side by side on a shared machine.

| Build side | Bytes sent | Root, ms | Inflating, ms | Look-up, ns |
| --- | --- | --- | --- | --- |
| One step, by address | 886,394 → 60,590 | 9 to 10 → 13 | 0.54 | 80 → 190 to 230 |
| One step, by a pod's name with a random ending | 1,174,905 → 129,203 | 11 to 12 → 18 to 20 | 0.54 to 0.59 | 85 → 230 to 280 |
| A week, by address | 1,704,271 → 457,014 | 18 to 20 → 39 to 42 | 1.5 to 1.9 | 100 → 240 to 280 |

On `medium`, with 30 stores of which 10 are asked, one step of the panel, uncached. The machine had four times as many busy threads as cores. The answers had the same bytes.

| | Bytes moved | `explain`'s | Stores' CPU, ms | Their price, ms |
| --- | --- | --- | --- | --- |
| The flagship | 7,256 | 3,798 | 37 to 40 | 49 |
| The join, before | 492,257 | 206,396 | 107 | 57 |
| The join, after | 100,231 | 99,296 | 94 to 98 | 120 |

For 1,000 steps, 6.35 MB moved and `explain` said 17.2. Now 5.79 MB move, and it says 5.78.

## Choice

The last option. It is exact and keeps no state. With 300 stores, 6 MB should go out and under 1 MB come in, which is arithmetic: we did not run that size again.

A look-up is slower, so we do less around it. Beneath an aggregation, a join now keeps only the labels that are grouped by, and all instances of a team share
one result and one group. `BenchmarkFragment/wide_1_join` went from between 309 and 333 ns a series to between 265 and 282, and from 12,577 allocations to 6,673;
the flagship takes about 140. The root takes longer to make the side, and has a fourteenth of the bytes to copy for each store that it calls. `and` and `unless` look up each class of series once, and no longer each series.

The price has the bytes received and inflated, and 1 µs for each class that is looked up. `explain` adds the build side for each store, and the groups that copied labels make.

A stage's size left out the stores that had answered within their cap. Now all are asked for the size when only some refused, as they already were near the budget for series.
That older request was malformed for a join: it carried inputs that a store did not expect.

What would reopen this: a fleet of many times the targets. The bytes still grow with targets times stores, and only a build side for each store, or one kept there, ends that.

## What failed

One compressor and one decompressor for the whole process. They hand out their state through channels, which a test on a fake clock may not share with
another. Each use now makes its own, which takes a store about 110 KB beside the side itself.

## Wrong guesses

- We took the price to be short mostly by the bytes. On `medium` those are under 1 ms of the 64 that it gained; the rest is look-ups.
- We expected to cut the stores' CPU by more. A join of one step still takes twice the flagship's, and almost half of the join's own time is now the search.
- The first estimate multiplied the build side by shards, and was twice too high. A store has three shards, and gets one copy.
