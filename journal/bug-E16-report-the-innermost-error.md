# E16: the error of an operand comes first

**Showed:** Of two run-time errors, the outer was reported in 4 of 16 queries. Prometheus always reports the inner.

**Cause:** The first shard to fail won.

**Fix:** A shard sends an error of PromQL's with its partial. The root then has the shards run each operand by itself, in Prometheus's order, and send only whether it has samples. So no rows are gathered, and a failing query meets no budget that a good one would not.

A query that is cut into ranges of time or into tasks does the same over all of its steps and series, once a piece has failed (`root/errors.go`). A cache that lacks several runs of steps computes them again as one.

**Test:** `query/root`: `testdata/odd`, and `TestTheErrorOfAnOperandComesFirstInAQueryThatIsCut`.

**Cost:** A query that fails is scanned once more for each level of its failing operator.
