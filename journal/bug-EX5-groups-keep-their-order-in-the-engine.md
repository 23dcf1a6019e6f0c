# EX5: groups keep their order in Prometheus's engine

**Showed.** Where a query was left to the engine, `topk(1, max by (owner) (primary or fallback))` picked the fallback.

**Cause.** The hook that replaces an aggregation's result put the groups in the order of their labels.

**Fix.** Where the query fixes an order, the first group that was met comes first.

**Test.** `query/root`: `testdata/order`.
