# Pass over stores that lag, and hedge the last few

This adds to [008](008-hedge-on-silence.md). [299](299-shed-a-share-of-the-calls.md) has since replaced its steering.

## Problem, and how we knew

With 402 stores the p99 was eight times that of 21, and only 0.2% of fragments were hedged. A job asks 134 stores, and some are always compacting or on a crowded machine.
A store that answered pings was hedged only after four times the median and 100 ms. Only if it then lost was it avoided, for 3 s.

## Choice

Each job gives its stores about equal work, so its median store is a measure that needs no tuning, and that rises with an overload.

- **Steering.** A store's *lag* is the average of what it takes beyond twice the median. A replica is passed over if it lags twice as much as another, and 1 ms more (20 ms for heavy jobs).
- **Trials.** A store that is passed over gets a copy of a small job five times a second, which nobody waits for.
- **Hedging.** The last 1 in 32 stores of a small job are hedged 5 ms after twice the median, twice as many after 10 ms, and so on. It is all of the last or none, since hedging some gains nothing.

Hedges and trials have a credit of their own, which earns 4% of the small jobs' shards and price. So they cannot use up the hedges of a paused zone. None of this acts with under four stores in a job, which is under 12 in the cluster.

## Figures

    go test ./internal/cluster/scatter -run TestTheTail -v -tail 402

That is the real scatterer and transport on a fake clock, with 2,000 small jobs at 100 a second. **The stores' delays are a model, and were not measured.** Entries are p50 and p99 in ms, and the share of extra calls.

| Stores' trouble | Before | Steering alone | Hedging alone | Both |
| --- | --- | --- | --- | --- |
| None | 15, 25 | 15, 25 | 15, 25 | 15, 25; 0 |
| Stalls of 80 ms, 0.2% of the time | 19, 98 | 19, 97; 0.5% | 18, 35; 0.2% | 16, 34; 0.4% |
| Compacting 15% of the time | 41, 106 | 17, 67; 0.8% | 25, 41; 1.8% | 19, 35; 1.0% |
| A tenth of the machines crowded | 89, 207 | 15, 25; 0.5% | 33, 132; 4.3% | 15, 25; 0.5% |
| 1% hang for 2 s | 16, 240 | 16, 142; 0.2% | 23, 35; 0.9% | 15, 26; 0.2% |
| All four | 95, 241 | 36, 144; 1.9% | 39, 139; 4.3% | **22, 42; 2.4%** |

Neither is enough alone. Lasting slowness uses up the credit, and steering cannot foresee a stall.

In a second model each store has one queue. At 90% of capacity, p99 fell from 254 ms to 154, for 10% more calls in a run so short that the credit's first burst counts. At four times the capacity, extra calls rose from 13% to 17%, and no latency rose.

## Considered

| Idea | Why not |
| --- | --- |
| Let a lag fade, and then use the store again | With 20 slow stores and a fade of 4 s, five batches a second meet one, which is far over 1% (counted). A lag fades only over 30 s, for clusters with no small jobs |
| Stores report that they compact or catch up | Each cause needs its own flag, and a neighbour's load has none |
| Hedge heavy jobs early too | A hedge that begins at twice the median wins only against a store that takes over three times it |

## What it costs

A job wakes once more, at its median. Replicas that stand in need selections of their own, and their replies cross zones. A calm cluster has neither cost.

## What remains

Up to 20 of the calm cluster's 25 ms are the wait for a batch, which grows with the calls that a query node makes. Only fewer calls for each query would shorten that.
