# GW7: `fanout resize` removed a store that was down, and left its samples

**Found** by a model that tested rules.

**Showed.** With one store killed, a resize from six stores to three succeeded. That store's folder kept two shards.

**Cause.** The status lists no replicas for a retired store that is out of reach, and the wait took that for an empty store.

**Fix.** A resize waits until each retired store answers, and holds nothing.

**Not chosen.** `rebalance --wait` does not wait so, since a dead store can be retired and the command removes nothing. It names the store instead.

**Cost.** A resize waits for a store that is down, as the manual says.

**Test.** `client.TestADepartureWaitsForARetiredStoreThatIsDown`.
