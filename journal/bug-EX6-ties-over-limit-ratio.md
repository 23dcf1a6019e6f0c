# EX6: ties over `limit_ratio`

**Showed.** `limitk(1, limit_ratio(1, a or b))` and the like picked another series than Prometheus.

**Cause.** `limit_ratio` passes its series on in the order of a heap, and tiers passed through it unchanged.

**Fix.** At an instant, a ranking or a sort over a `limit_ratio` whose operand has a fixed order is left to the engine.

**Test.** `query/root`: `testdata/order`.

**Cost.** Such a query gathers its series on the query node.
