# Q7: all shards of an answer read by one bound of retention

**Showed.** During a change of retention, a count got 200 with 44 or 76 of 120 series. The hourly step of expiry did the same, for a second of each hour.
**Cause.** Each shard hid samples by its own bound, which moves with an entry of its own log.
**Fix.** Replicas report their bound. A query carries the latest of any shard (`Demand.HiddenBefore`), and every replica reads by that. It can, since hidden samples stay for a day;
one that has deleted more refuses. A cache entry, and its file, names its bound, and only steps that both bounds show are reused. An owner or a fused read with another bound is not used.
Expiry is no longer a change in the feed. Comparing the shards' bounds in their replies was the other way, but it fails every query of old samples once an hour.
**Test.** `query.TestAllShardsOfAnAnswerGoByOneBoundOfRetention`, `cache.TestOnlyStepsThatBothBoundsOfRetentionShowAreReused`.
**Cost.** Protocol and cache files change. A raise shows only once every shard has adopted it. `fanout settings` always waits 1.6 s after a change.
