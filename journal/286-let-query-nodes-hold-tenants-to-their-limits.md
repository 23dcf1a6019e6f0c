# Let query nodes hold tenants to their limits

## Problem, and how we knew

A tenant's limits are the whole cluster's, but no node sees all of its traffic. Among 1,000 tenants of Zipf sizes most have a handful of series on each shard, and a balancer may send all of a tenant's requests to one query node or spread them.

## Options

Only the chosen ones were built.

| Limit | Option | Outcome |
| --- | --- | --- |
| Series | Divide it among the shards, as Mimir does among ingesters | A limit of 1,000 on 402 shards is 2.5 each. Chance alone would refuse series of a tenant at a fifth of its limit |
| | One shard counts for everybody | Every new series waits for a second log, and that shard must hear of each one that goes idle |
| | A query node has the stores count, and grants new series out of the room that is left | Chosen |
| Rates | Divide them among the query nodes | A sender with one connection gets a fraction of its rate |
| | Each node has the whole rate, and tells the others what was spent, four times a second | Chosen |

## Choice

Nodes together grant only an eighth of the room that a count has left, and then count again. So counts are rare far from the limit, and exact at it. A count is a strong look-up that returns only sizes.

No node waits for another query node. The price is that a limit can be passed by a little, and that a count needs every shard: while one has no quorum, a limited tenant's writes with new series get 503.

A 503 usually makes the seal wait for its sender. One for a tenant's rate does not, or a single tenant could stop everybody's caches from advancing.

The table of limits is part of the settings, which every poll of a shard used to carry whole. Polls now carry its hash.
