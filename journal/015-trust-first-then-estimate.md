# Send every fragment on trust, and estimate only those that turn out large

This has since been replaced by [071](071-price-a-fragment-on-the-store.md).

[034](034-try-a-long-range-as-a-light-one.md) puts a smaller allowance before this one.

## Problem, and how we knew

A hopeless query should be refused before it runs, a large one cut into pieces, and a heavy one queued. All three need
its cost, which only the stores' indexes know. But nearly all queries are small, and 25,000 distinct rules a minute
cannot each pay a second round to a hundred stores.

## Options

| Option | A small query pays | A large one pays |
| --- | --- | --- |
| Only reserve memory as it is needed | nothing | it runs until some node refuses it, and can never be cut |
| Always estimate first (not built) | twice the calls | one round |
| Keep estimates by selector (not built) | twice the calls, when its selector is new | one round, or a stale estimate |
| **An allowance in each fragment; estimate when a shard exceeds it** | a few bytes | a failed try, then one round |

On `standin` with 256 MiB a store and 1 GiB a query node, on one shared 32-core machine, at 903ba98, one run of
[`TestBounded`](../docs/internals/testing.md#budgets-and-large-queries):

| Query | Refused in | By |
| --- | --- | --- |
| `{__name__=~".+"}[7d]` | 172 ms | series |
| five million groups over 1,000 steps | 65 ms | transfer |
| five million groups at an instant | 449 ms | result size, projected from the first partition |
| `label_join` doubling a label 40 times, on the stores | 324 ms | memory |
| `count_values` over random floats | 1.1 s | memory |
| nested subqueries with 1 ms steps | 11 ms | points |
| 100,000 brackets; 3,000 times `[a-z]{1000}` | 30 ms; 4 ms | the text, before it is parsed |

Then 50 clients asked large queries for five minutes, while a store or a query node was killed every 25 s or so, and a
light query came ten times a second:

| Pieces at once on each query node | 200 | 422 | 429 | cut off by a kill | Light: failed, median, p99 | Peak of a store; of a query node |
| --- | --- | --- | --- | --- | --- | --- |
| 8 (903ba98) | 130 | 280 | 486 | 125 | 0, 85 ms, 1.10 s | 162 MiB; 830 MiB |
| **4, and 4 estimates (70ce770)** | 150 | 292 | 493 | 125 | 0, 31 ms, 187 ms | 164 MiB; 453 MiB |

The first p99 missed the aim of 1 s. So a piece now weighs twice as much at the gate, and only four stages are sized up at
once; which of the two helped more was not measured. The second run was on another seed.

## Choice

Trust, then estimate. The allowance is about 270 million points ([a quarter of that at first](020-bottlenecks-in-order.md)) and
64 MiB of partials, divided among the shards, and never more than the budgets. The estimate counts series from the index and groups with a HyperLogLog. It knows nothing of filters,
histograms or skew, so whatever runs after it has an allowance too, and falls back to a few shards at a time.

Only stages that were estimated meet the gate, a semaphore over half of the pool. The cheapest query goes first, and the
oldest among equals. Light queries never wait there, and the last eighth of the pool is theirs alone.

Prometheus's engine cannot be metered from outside, so what it can make of its input is bounded and reserved beforehand,
label growth included. The same goes for the parser.

The pool is an account of what the code says it needs, not of the heap; the garbage collector's limit covers the rest,
and only a test that reads `/proc` shows that the two together hold. Known gaps: the engine's native histograms are counted
after they are made, and a query node sizes pieces by its own memory, not the stores'.

## What failed

- A query that had begun was at first never shed. In a crowd, nine were still waiting 88 s after the last was sent, presumably
  behind cheaper ones. Now any stage that waits 20 s gets 429.
- On the small fleet a store once passed its limit of 96 MiB. We did not keep the figure, and the test could then mistake
  another process for a killed one. But the sum did not hold either: half for the pool, a quarter for the newest samples, two
  caches of fixed size, and replies that nobody reserved. A store's pool is now three eighths, its caches follow the limit,
  and replies are reserved at both ends.
- That second run failed the test's check of the quantile's rank, by 11 of two million. The check was wrong: Prometheus's mean of
  two equal values was one bit above them, and its engine over the generator's samples gives the same count, 1,980,565. The
  check now allows for that bit; it has not run at full size since.

## Wrong guesses

- We took 10 million series to be a roomy default. A join of the largest metric with itself selects 10,004,400; it is now 15 million.
- We expected few false alarms from the allowance. The fleet-wide `group_left` panel took the path for fragments of unknown
  size, and 20 s; that path now starts with all shards (1f4ccd5).

Since [026](026-one-queue-for-heavy-scans.md) a fragment is trusted with 32 million points, not 270.
