# EX7: an order passes through a subquery as it does in the engine

**Showed.** In a query that is left to Prometheus's engine, `topk(1, last_over_time((primary or fallback)[1m:1m]))` picked the fallback on a tie. So did any query whose subquery is pinned by `@` inside, or lies in another.

**Cause.** The engine mostly passes a subquery's series through a map, so hooks sorted them. It keeps their order where the subquery starts and ends at one time, or is the same at every step.

**Fix.** `upstream/subquery.go` works out where each subquery starts and ends, by the engine's arithmetic, and the hooks leave such an order alone. A ranking that gets one over a range of time goes to the engine, since tiers pass only through an instant.

**Test.** `query/root`: `TestASubqueryAtOneTimeKeepsItsOrder` draws nested subqueries with `@` and offsets. The answer must be Prometheus's where that has one, and the same in each run. 5,000 draws passed.

**Cost.** Those rankings gather raw samples. The evaluator's version is 5.

## Through `label_replace`, `label_join` and aggregations

**Showed.** Over a range of time the engine also keeps an order through these, and `topk(1, label_replace(last_over_time((primary @ 60 or fallback @ 60)[2m:1m]), ...))` picked the fallback. Each had a hook, and the engine puts the result of every hook over a range through a map.

**Fix.** Where their operand keeps a fixed order, aggregations and `label_join` have no hook. That order is the same in each run, and so are their last bits, which are then Prometheus's own. `label_replace` needs its hook to stop in time (E9),
so its results are handed back to the engine as the series of a subquery (`keepingOrder`).

**Test.** `TestAnOrderOutlastsRelabellingAndAggregationsInARange`, and a case of `TestWorkStopsWithItsContext`. 14,000 draws of these shapes over the fuzzer's data, with histograms, errors and annotations, found no other answer than Prometheus's; 5 were refused, which is mended below.

**Cost.** The evaluator's version is 7.

## A restored type or unit

**Showed.** 422 where `label_replace` gave back a type or unit that had been dropped, inside `first_over_time` or `last_over_time`.

**Cause.** The engine marks a series whose name it has dropped, and those two functions drop a marked series' type and unit again. The handing back is itself a `last_over_time`, so it would lose them too early; without the mark they would stay too long.

**Fix.** The two labels pass under random names, and the engine's own `label_join`, which keeps order and mark, puts them back. The refusal is gone.

**Test.** `TestARestoredTypeKeepsItsOrderInARange`.

**Cost.** Four more passes over the labels of such a `label_replace`.
