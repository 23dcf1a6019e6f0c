# Find what slows the first seconds after a zone returns

## The question

On `full`, p99 was 360 to 380 ms for four seconds after a zone and its query nodes returned ([333](333-measure-the-release-on-full.md)). Is that the returning query nodes, or the stores that catch up?
One machine for each zone's stores and one for each query node are the fewest on which a zone can be cut off with its query node, while each keeps its own cores.

## The run

It was `slice` under `week`, once, with the zone cut off for 150 s. Each store has as much to catch up on as in `full`.

| | Dashboards' p99, ms |
| --- | --- |
| While cut off, with the 2.5 s until the balancer dropped the query node | 85 |
| The first two seconds after the return | 103 |
| The first thirty | 64 |
| A step's rollover, for comparison | 272 |

So catching up does not slow reads by itself. The returning query node had forgotten its standing panels: in 15 s its cache answered 63% of its requests, where another node's answered 94%.
That costs little with 21 stores. With 402, each such refresh is twenty times the calls, over links that have only just come back. We think that this is the cause, but have not shown it.

## Not built

- Staying unready until the panels are renewed. A query node is promised to be ready once it has heard from every shard.
- Asking the peers that stood in as owners, whose caches are warm. A node may ask only one that outranks it, or two could wait for each other.
