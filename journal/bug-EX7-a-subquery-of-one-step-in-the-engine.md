# EX7: a subquery of one step loses its order in the engine (open)

**Showed.** In a query that is left to Prometheus's engine, `topk(1, last_over_time((primary or fallback)[1m:1m]))` picks the fallback on a tie.

**Cause.** The engine passes a subquery's series through a map, so hooks sort them. But where the subquery starts and ends at one time it uses no map, and keeps their order.

**Why it stays.** The hooks are placed before the run, when only the engine knows where a subquery starts and ends, under `@` and its stale offsets. A wrong guess would let a map's order into the answer, which would then differ from run to run. No fix was tried.

**Test.** `TestKnownASubqueryOfOneStepKeepsItsOrderInTheEngine`.
