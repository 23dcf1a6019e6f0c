# Ask every store again, and call the roll once for all

This replaces [200](200-ask-recorded-holders-and-three-bystanders.md).

## Problem, and how we knew

200 showed that no bounded set of witnesses is safe ([K5](bug-K5-stores-that-a-shard-had-left-began-a-second-history.md)), and that a link between each two stores makes a large first start take minutes.

## Options

Only the last was built.

| Option | Outcome |
| --- | --- |
| More bystanders | Only a larger cluster shows the bug |
| Ask all, but do without a silent one | The silent one may be the one that has the shard |
| Each store asks each | Safe, with N² links |
| A tree | Needs a rule for each inner store that is away |
| **The first store asks all, for all that wait** | Two short links a store. It is a witness itself, so to depend on it costs nothing |

## Choice

The roll call only ever says that nothing is out of place. Any difference, tombstone or older release falls back on asking each store, so the rules for histories are unchanged. An answer must be younger than the question, and a store asks again in each incarnation.
A recovery concerns one shard, and asks each store itself.

The topology's checksum no longer matters to a first start, so the advice about edited files is gone.

## What it costs

One dead store holds up `recover` and `restore` until it is removed from the topology. In a very large cluster that will be usual. A first start loses nothing, since a shard needs all three of its stores and a query needs all shards.

We did not run 1,200 stores.
