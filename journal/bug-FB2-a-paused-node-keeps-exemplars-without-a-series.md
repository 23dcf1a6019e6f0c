# FB2: a paused node keeps deleted exemplars whose series has no sample

**Found by** a model that tested the fixes of purges.

**How it showed.** A query node was paused during a deletion. After the purge's 204, it still had an exemplar of that series, on its disk and in answers.

**Cause.** The node misses the call that drops exemplars. A deletion that finds no stored series moves no stamp, so the node sees no reason to sweep.

**Fix.** A purge gives each node the stamp of its own time, and not that of the last deletion. A node sweeps once for each new stamp.

**Still open.** From its return until the purge, the node shows that exemplar. Only a stamp could tell it sooner, and then a deletion that finds nothing would have to change every shard's state and fence its writes. That was not tried.

**Cost.** Each purge has every query node check and rewrite its exemplars. As after a deletion, that drops any exemplar whose series no store has, of any tenant. Prometheus refuses those.

**Tests.** `e2e.TestAPausedNodeDropsDeletedExemplarsWithoutASeries`, `TestAPurgeDropsJustTheExemplarsWithoutASeries`, and for what is open `TestKnownAPausedNodeHidesDeletedExemplarsWithoutASeriesBeforeThePurge`.

Since [773](773-exemplars-live-in-their-series-shard.md), exemplars are in their series' shard, which ends this.
