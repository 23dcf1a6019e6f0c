# E21: a query that panics is no lost shard

**Showed:** A query that panicked on every store got a 503 about lost shards, with a stack trace.

**Cause:** A panic was an internal error, which counts as a lost replica.

**Fix:** A panic has a kind of its own, and its stack goes to the node's log. The other replicas are still asked, since one may be damaged. If none answers and two have panicked, the query gets 422, as in Prometheus.

**Test:** `scatter`: `TestARefusedQueryIsNotALostReplica`; `query/root`: `TestAPanicCostsOneQuery`.

**Cost:** One more kind of error on the wire.
