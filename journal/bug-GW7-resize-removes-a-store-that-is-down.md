# GW7: `fanout resize` removed a store that was down, and left its samples (fixed)

**Found** by a model that tested rules.

**Showed.** With one store killed, a resize from six stores to three succeeded. That store's folder kept two shards.

**Cause.** The status lists no replicas for a retired store that is out of reach, and the wait took that for an empty store.

**Fix.** A resize waits until each retired store answers, and holds nothing.

`rebalance --wait` waits so for each store that has answered at any time since the command began.

**What no wait can do.** A store that is silent from the start may be dead, and the manual retires a dead store with the same command. The command sees the same in both cases until the store returns.
So it cannot wait for every store that will return, and also end for a dead one. It promises only that the wanted replicas are in place, and removes nothing. So it names that store, and ends.

**Cost.** A resize waits for a store that is down, as the manual says. If a retired store dies for good during `rebalance --wait`, the operator must interrupt the wait.

**Test.** `client.TestADepartureWaitsForARetiredStoreThatIsDown`.

**The rest, in 0.4.0.** The command cannot know which it is, but it need not claim success. It waits two minutes for such a store once all else is done, and then fails, and names the store and `--remove`.
A script that retires a dead store now sees that failure, which is right: backfills to its shards wait until it is removed. See `TestAPlacementWaitsForARetiredStoreThatWillReturn`.
