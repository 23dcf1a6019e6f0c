# Give each leader a turn in every round

This changes [013](013-pace-writes-by-batches.md).

## Problem, and how we knew

A query node had 500 batches a second for all shards, so under load a write took shards / 500 seconds. A Prometheus with default queues has 100,000 samples in flight.
To send 2 million series every 15 s it needs answers within 750 ms, and 402 shards took 804.

There is no free choice. A batch costs about 1 ms of CPU over all nodes, whatever it holds. So the cores spent on batches are shards × query nodes × 1 ms / the round.

## Options

300 nearly empty stores and two query nodes, in memory, on 32 quiet cores of an AMD EPYC. Requests have 2,000 samples. Three runs of 4 s each, in turn. Cores are net of the idle cluster's.

| Load | Build | Median, ms | Requests a second | Cores |
| --- | --- | --- | --- | --- |
| Eight busy senders, to one node | 500 batches a second | 604, 605, 605 | 13 | 0.89, 0.74, 0.81 |
| | **a round of 100 ms** | **106, 106, 107** | 73 | 3.40, 3.21, 3.23 |
| 300 requests a second, to both | 500 batches a second | 613, 605, 605 | | 3.81, 3.03, 2.84 |
| | **a round of 200 ms** | **206, 206, 206** | | 4.62, 4.57, 4.43 |

## Choice

The budget stays, so a cluster of up to 50 shards behaves as before, and a request to an idle node waits for nothing. Where the budget would hold a batch for longer than a round, it leaves at its leader's next turn.

A round is 100 ms, or 200 ms once a dozen requests wait. Senders with few requests in flight are bound by latency, and many senders are not. On `full`, with six query nodes,
we estimate 9 more cores for 200 ms and 21 for 100 ms. At 200 ms a default Prometheus can send 7 million series. Neither was measured.

Turns go by the wall clock and a hash of the leader's name. So they are spread over the round, and all query nodes' batches reach a leader together, where they can share a sync. That gain was not measured by itself.

## Not tried

- One call for a leader's three shards, and routing each leader's samples through one query node. Both cut the number of batches, which is the next step.
- A budget of 170 batches a second would save up to 1 µs a sample on `slice`. But a sender with one request in flight would get a third of its speed on a small cluster, and large clusters go by the round anyway.
