# A sum carries its order only after a clash

## Problem, and how we knew

A sum leaves out a group with floats and histograms, or with both kinds of buckets, and Prometheus's warning depends on which it meets first. An `or` or a sort fixes that order.
Fanout had Prometheus's engine evaluate such a query again over raw samples. Beyond a budget it kept a warning that could be another than Prometheus's, and near the budget the wording depended on the cache ([QN1](bug-QN1-a-sum-warns-in-its-own-order.md)).

## What a partial needs

Rows can already have *tiers*, for the ties of `topk`. The engine's loop decides by four things: the first histogram, the first of the other kind, the first float, and whether a second set of custom bounds comes before that other kind.
So a sum with tiers keeps the least tier of its floats, and the least tier and name of each layout. Both merge as minima. The same code gives the old warnings where all tiers are 0, and the answers of `TestOtherAnswersNeedAnotherEvaluatorVersion` did not change.

## Options

| Option | Cost | Verdict |
| --- | --- | --- |
| Give tiers to every sum below which the query fixes an order, and delete the second evaluation | On a store, 449 to 496 ns a series against 375 to 403 (`BenchmarkFragment/wide_1_or`, three runs). Rows with tiers are not cached, and `sum(topk by ...)` could no longer be cut into tasks. Stores of 0.3.0 would decline every sum over an `or` | It taxes common rules for data that is broken |
| Give tiers only in a second evaluation, after a clash | None for other queries | **Chosen** |

So the second evaluation stays, but it is pushed down as the first is, reads the same pin, and has a budget of its own.

Tiers cannot pass through `limit_ratio`, or through a subquery that carries an order over a range. That subexpression is still left to the engine. If it is over the budget, the query now gets 422:
a 200 must have Prometheus's warnings, and a right answer comes before any answer.

The evaluator's version is 8, and differs from 7 only for a sum with tiers. Listing `sum` and `avg` as changed would have had the stores of 0.3.0 decline nearly every dashboard during an upgrade.

## Result

`TestASumWarnsInTheQuerysOrder` draws 600 orders, and `TestASumTooLargeForTheEngineWarnsInTheQuerysOrder`, which was expected to fail, now passes.
The flagship costs what it did. These are CPU nanoseconds a series in `BenchmarkFragment`, the median and range of eight runs, with both builds sharing a core of a busy machine:

| Steps | Before | After |
| --- | --- | --- |
| 1 | 285 (272 to 312) | 291 (277 to 309) |
| 4 | 752 (747 to 773) | 754 (747 to 786) |

A first comparison ran the builds one after the other, and had the new one 10% slower in all six pairs. Other work on the machine was changing its load then.

## Wrong guesses

We expected the second evaluation to become needless. It would not have even with tiers everywhere: the two cases that need the engine would then have needed it for every such query, clash or not.
