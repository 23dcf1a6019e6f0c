# List HA senders on the query nodes, and know a sender by its requests

## Problem, and how we knew

Nothing named the groups or their senders. Two sites whose targets set their own `cluster` label fell into one group unnoticed. Since [095](095-elect-a-sender-for-each-series.md)
their series are all stored, unless two have the very same labels. Those cannot be told from a pair's, so an alert must name the senders.

## Options

Only the chosen ones were built.

| Option | |
| --- | --- |
| List from the shards | names would have to be in every entry and checkpoint, where a hash now serves |
| **List from the query nodes** | receipts already say what became of each sender's samples; a restart forgets the list until the next write |
| "In two groups" means one name in two groups | every pair that is named `a` and `b` would raise it |
| It means one name from one address | behind a load balancer, the same |
| **It means one name with two groups in one request** | Prometheus batches a scrape's series together, so `up` travels with the series that have their own label |

## Choice

Each query node keeps up to 4,096 senders, and `status/ha` merges the lists. One gauge for each sender feeds both alerts. Two real Prometheus servers that each scraped
`es_health{cluster="elasticsearch"}` were both marked within a run of 50 s.

A relay that merges several senders' requests raises the alert falsely if they share a name. A sender that never mixes groups in a request does not raise it.
