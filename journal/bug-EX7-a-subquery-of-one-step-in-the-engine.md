# EX7: an order passes through a subquery as it does in the engine

**Showed.** In a query that is left to Prometheus's engine, `topk(1, last_over_time((primary or fallback)[1m:1m]))` picked the fallback on a tie. So did any query whose subquery is pinned by `@` inside, or lies in another.

**Cause.** The engine mostly passes a subquery's series through a map, so hooks sorted them. It keeps their order where the subquery starts and ends at one time, or is the same at every step.

**Fix.** `upstream/subquery.go` works out where each subquery starts and ends, by the engine's arithmetic, and the hooks leave such an order alone. A ranking that gets one over a range of time goes to the engine, since tiers pass only through an instant.

**Test.** `query/root`: `TestASubqueryAtOneTimeKeepsItsOrder` draws nested subqueries with `@` and offsets. The answer must be Prometheus's where that has one, and the same in each run. 5,000 draws passed.

**Cost.** Those rankings gather raw samples. The evaluator's version is 5.

**Still open** (`TestKnownAnOrderOutlastsLabelReplaceInARange`). Over a range of time the engine also keeps an order through `label_replace`, `label_join` and aggregations. Each of those has a hook, which stops it in time or fixes its last bits,
and the engine puts the result of every hook over a range through a map. Without the hooks, E9 and E5 would return.
