# Plan and evaluate one operator at a time, and doubt instead of proving

## Problem, and how we knew

All of PromQL must equal Prometheus, and as much of it as possible must run on the shards. Three things stand in the way.

- Prometheus's engine passes series between operators through Go maps. So `topk(1, x * 0)` has a different answer from run
  to run, and a sum above a binary operator can differ in its last bit. We promise the same bytes.
- Some errors need the whole vector. Two series on different shards can collide after `label_replace` or `group_left`, and
  a partial sum hides it.
- The "small" side of a dashboard's join is not small: 45,000 `kube_pod_info` series by 1,009 steps are 363 MB of floats.

## Options

**How the root evaluates.** `go test ./internal/eval -run - -bench Root -cpu 1`, three runs each, on a shared AMD EPYC with
a load near 60. It covers planning and all that is above the merged sums, for a week at ten-minute steps. The engine
alone is the parent of commit 4286715.

| Option | Ratio of 40 rows | Quantile of 480 rows | Same bytes each time |
| --- | --- | --- | --- |
| The rest of the query in one run of the engine | not built | not built | no |
| One operator at a time, each by the engine | 11 to 16 ms | 45 to 63 ms | yes |
| **The same, with ratios and classic quantiles row by row** | **0.54 to 0.67 ms** | **5.5 to 5.7 ms** | yes |

`topk(5, ...)` of 40 rows takes 1.3 ms, and `or vector(0)` 0.2 ms. For one new step, the four take 17 to 150 µs.

**Errors across shards.**

| Option | What moves | |
| --- | --- | --- |
| Push nothing down that overwrites a label | a row for each series | what other engines do for joins |
| Send every output series' hash and steps | about 16 bytes a series (an estimate) | not built: 32 MB for 2 million series, at every query |
| **Send the distinct overwritten values; on doubt, evaluate at the root** | one record a store, if the label was not set | |

**The side of a join.** `-bench Side`: 45,000 series, three in four of which begin or end in the week, with one scrape in
a thousand missing.

| Option | Bytes to each store | Work on a store |
| --- | --- | --- |
| Dense rows | 363 MB (by arithmetic) | not built |
| **Signature, copied labels and runs, laid out as a hash table** | **1.76 MB** | no decoding; 100 ns to look a series up |

The root files and checks that side in 6 ms. When only the other side is filtered, say to one job, it first asks the shards
for their signatures, and sends only those rows.

## Choice

A plan is a tree of single operators, and both the root and the stores evaluate it with one recursive function over dense
rows. Aggregations always go through the mergeable states, and rows are sorted between operators at the root, so no map's
order reaches an answer. On a store, series are cut into batches by the hash that placed them. A batch is then a smaller
shard, and needs no argument of its own.

The shards are optimistic. When their evidence leaves a doubt, the root runs that operator itself, and gets Prometheus's
error in Prometheus's words. No second, cautious plan exists: it is the same recursion, one level down.

What it costs:

- Doubt is conservative. If some series have the overwritten label and others lack it, rows are gathered though nothing
  may collide. A common query that does this would reopen the choice.
- Each operator that goes through the engine pays its start-up. One that raises an annotation is run again step by step,
  as the engine does not say which step raised it and the cache must know.
- A fleet-wide join sends its whole side to every store for every fragment. Stores could keep sides by their digest.
- `sum(x or vector(0))` gathers the rows of `x`.
- A program that the kernels cannot run whole costs about 4.5 µs a series before its first step, mostly for labels.

## What failed

- Giving the engine its series ready-made skipped the wrapper that it puts on histograms read without buckets. Nine of
  Prometheus's own tests failed: that wrapper also detects counter resets, and warnings depend on it.
- Storage kept only whether a histogram is a gauge. Seven more tests need "not a reset" too, so it is now worked out on reading,
  from the sample before.

## Wrong guesses

- We expected operators to compose. In a few corners they do not: an aggregation's parameter is never preprocessed, and `@`
  inside a subquery is not moved when the subquery happens to start with the query. Those go to the engine whole, and
  [journal 021](021-plant-hooks-in-whole-trees.md) says how they keep the same bytes.
- We expected the count in the info about forced monotonicity to be a count. In a range query Prometheus doubles it at every
  step after the first repair. We do the same.
- We expected the scan to dominate `sum(rate(a[5m]) / rate(b[5m]))`. Using the kernels for it took eight steps from 12.7 to
  5.5 µs a series, but one step only from 6.1 to 4.6 (`-bench 'Fragment/ratio$'`).
