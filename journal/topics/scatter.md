# Asking the stores

## In force

- [008](../008-hedge-on-silence.md) Hedge on silence, and take the hedge back
- [230](../230-pass-over-stores-that-lag.md) Pass over stores that lag, and hedge the last few
- [299](../299-shed-a-share-of-the-calls.md) Have a lagging store shed a share of its calls
- [331](../331-send-reads-where-cores-are-free.md) Send reads where cores are free
- [015](../015-trust-first-then-estimate.md) Send every fragment on trust, and estimate only those that turn out large
- [071](../071-price-a-fragment-on-the-store.md) Price a fragment on the store, in CPU time, and send it once
- [076](../076-batch-jobs-and-run-tiny-ones-at-once.md) Batch small jobs in one place, and run tiny fragments where they arrive
- [127](../127-batch-each-class-apart.md) Batch each class apart, and let a fragment follow its twin
- [077](../077-frames-on-plain-tcp.md) Keep our own frames, and put them on plain TCP
- [079](../079-let-an-idle-store-sleep.md) Answer polls at once, and give crowded stores timer slack
- [364](../364-merge-long-aggregations-on-stores.md) Merge the partials of long aggregations on stores
- [368](../368-spread-large-refreshes.md) Spread large refreshes over all zones
- [014](../014-shuffle-in-stateless-pieces.md) Shuffle in stateless pieces, on the query nodes
- [951](../951-cut-a-stage-again-when-memory-runs-out.md) Cut a stage again when memory runs out
- [034](../034-try-a-long-range-as-a-light-one.md) Try a long range as a light fragment first, and spread the work that fell on one machine
- [253](../253-notice-a-loss-in-time-on-a-busy-node.md) Notice a loss in time on a busy node
- [336](../336-refuse-at-once-what-is-lost-already.md) Refuse at once a read whose shard is lost already
- [203](../203-idle-query-nodes-share-one-poll.md) Let idle query nodes share one node's polls
- [276](../276-let-idle-stores-nap.md) Let stores nap while no query node is in use (undone by [1021](../1021-flat-cost-and-no-naps.md))

## Measurements, audits and attempts

- [338](../338-find-what-slows-a-zones-return.md) A zone that catches up does not slow reads by itself

## What the bugs taught

- [Hedging a store that answers pings](../essay-hedging.md)
