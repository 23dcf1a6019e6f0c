# RE23: No alert named two unrelated senders that hide each other

- **Found by** a model that read the changes of promises. P42 said that an alert names such senders, and the assertion on its metric had been removed.
- **Showed.** Two sites with one sender each share a `cluster`, and both scrape a `localhost:9100`. Only the leader's series of that target show, as in 0.3.0. But nothing told the operator.
- **Cause.** `FanoutHASendersCollide` went with the code that told pairs from unrelated senders. `FanoutHAGroupCrowded` needs three senders.
- **Fix.** Every 30 s, a query node's question of who leads also takes a census of each group's `up` series. Copies of a series share a shard, so the shards' counts add up.
  It is taken in the stores because a query node may see only one sender's requests. The alert is back with 0.3.0's measure: some targets are shared, and each sender has at least half as many of its own.
  It also names prometheus-operator's shards that record the same result. The new `FanoutHASitesUndeclared` names a label that all targets have, with a value that none of the leader's has.
- **Limits.** It is a guess, and no answer depends on it. Two senders with the very same targets look like a pair. A pair with at most two common targets, whose senders each scrape themselves, looks unrelated.
- **Tests.** `pairs.TestACensusTellsPairsFromUnrelatedSenders`, `ingest.TestMetricsNameUnrelatedSendersAndTheLabelOfTheirSites`, `e2e.TestUnrelatedPrometheusServersThatShareAnUp`.
