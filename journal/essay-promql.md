# Where a distributed engine differs from Prometheus's

These differences outlasted Prometheus's own test files and many runs of [the fuzzer](007-let-prometheus-judge.md). Most come from things that Prometheus does by accident of being one process: it meets series in an order, it stops at the first error, and it never prints a query in order to parse it again.
[E5](bug-E5-replay-a-mean-of-a-few-values.md) and [QN1](bug-QN1-a-sum-warns-in-its-own-order.md) are the two that remain.

## Some queries fix an order

We had assumed that the order of series is always open, and broke ties by labels. But `or`, a fill, a sort and a ranking each put some series before others. On a tie, `topk(1, primary or fallback)` picked the fallback, which Prometheus never does (E4).

Below an instant ranking or sort, rows now have a *tier*, which lasts through every operator that keeps the engine's order. Shards send the best k of each group and tier, so the traffic stays small, and the root runs Prometheus's own heap or sort over those. That replaced a special case for `limitk` over a sort.
A node with tiers is not cached or fused, and a sort of an `or` is not partitioned, so it meets the memory limit sooner.

Tiers were wrong for `limit_ratio`, which passes its series on in the order of a heap (EX6), so a ranking over that is left to Prometheus's engine. But our own hooks in that engine, which exist to make its answers repeatable, sorted away an order that the query had fixed. That took four more steps.

1. An aggregation's hook sorted its groups by labels (EX5). Now the first group that was met comes first.
2. The engine mostly passes a subquery's series through a map, but keeps their order if the subquery starts and ends at one time or is the same at every step (EX7). We work that out by the engine's arithmetic, and 5,000 drawn subqueries passed. Those rankings gather raw samples.
3. The engine puts the result of every hook over a range through a map. So where their operand has a fixed order, aggregations and `label_join` have no hook. `label_replace` needs its hook in order to stop in time, so its results are handed back as the series of a subquery. 14,000 draws found no other answer than Prometheus's, but 5 were refused.
4. Those 5 restored a dropped type or unit, which the handing back, itself a `last_over_time`, would drop again. The two labels now pass under random names, and the engine's own `label_join` puts them back, at four more passes over the labels.

These changes took the evaluator's version to 3, 5 and 7.

## Which error comes first

Of two run-time errors, Prometheus always reports the operand's. We reported that of the first shard to fail, which was the outer one in 4 of 16 queries (E16). After a failure the root now has the shards run each operand by itself, in Prometheus's order, and send only whether it has samples.
So a failing query gathers no rows and meets no new budget, but is scanned once more for each level. `topk(NaN, a * on () b)` still reported the NaN, because a store checks the parameter before it reads anything (QV1). The root now checks it first.

## A printed query is not the same query

Fragments and cache keys were the text from Prometheus's printer. It writes equal fills as one, so `fill_left (0) fill_right (-0)` gave +Inf for -Inf (E13). It does not quote `inf`, `nan` or `without`, so `sum by ("inf") (x)` got a 503 which said that every shard was lost (E17). Fills and lists of labels now travel apart from the text.

## Histograms that Prometheus accepts and cannot evaluate

With a zero threshold of NaN, Prometheus's code widens two zero buckets until their thresholds are equal, so each `rate` held a store's core for ever (E1). A negative threshold made `sum` a 500 (E19). So did buckets 2^31 apart, whose offset overflowed in `h - h offset 20s` (E20).
We now refuse such a sample with 400, although Prometheus takes it. An index may be up to ±2^20, where the least float's bucket is about -275,000. The check is on the query node, because stores must never refuse an acknowledged entry. A bad threshold that is already stored reads as 0, and an overflow gets 422.

## Counter reset hints follow Prometheus's chunks

Prometheus gives the first histogram of a chunk no hint, and warnings depend on that. It begins a chunk where a sender declares a reset or turns from integer counts to floats, and we stored neither fact (EX1). Two flags of a run now keep them, though remote read and `import` do not carry them.
And it finds a chunk's end by a division that rounds towards 0, so a chunk that begins before 1970 may go on for a block more, as the fuzzer's seed 2000189 showed (QU2).

## Single slips

| What happened | Why |
| --- | --- |
| The rule `scalar(x) >/ 5` killed each query node in turn (E2) | The operator gave the scalar no row, which was read outside any recover. It is now Prometheus's error, and every entry to the engine recovers |
| A sample with the bits `0xfff0000000000002` made `-scalar(x)` kill every query node, and `abs(x)` drop the series (E3) | A change of sign gave the NaN with which a row marks an absent step. Such a result now becomes a plain NaN |
| A `group_left` that matched on `le` and overwrote a label gave 8 groups for 1 (E6) | The join's evidence was keyed by the whole signature, so series that end in one unit were never compared. It is now keyed by the hashed labels |
| With `step=8.2`, `step()` was 8.199, and not Prometheus's 8.199999999 (E12) | The API cut times to milliseconds too early |
| `/federate?match[]={}` gave every series (E14) | The index takes an empty list of matchers for all series |
| `absent_over_time` of rows whose names had been restored got 422 (E15) | It is planned over a `last_over_time`, which drops those names again. It now goes to Prometheus's engine |
| `limit=2147483647` got 500 from look-ups (E18) | A store looks for one more than the limit, which did not fit in 31 bits |
