# Pace writes by batches, and give a triple one leader

## Problem, and how we knew

Twenty million series make 1.33 million samples a second, in requests of 2,000 that each touch nearly all of 300 shards.
Sent on as they come, that is 200,000 calls a second of 7 samples each. Writes share their cores with queries, so we aimed
at 3 µs of CPU a sample over all processes. The first whole version took 8.6.

## Options

All on one 32-core machine that others were using heavily (load averages of 15 to 260), so compare CPU, not latency, and
only within a table.

**Decoding**, with the shard's hash: `go test ./internal/ingest -run - -bench Decode`, one or two runs each.

| Option | ns a sample, 1.0 | 2.0 | Allocations a request |
| --- | --- | --- | --- |
| Prometheus's generated types (still in the benchmark) | 3,850 to 4,770 | | 50,023 |
| Walk the protobuf in place (5b293e5) | 900 to 1,130 | 1,100 | 12 |
| Also skip checking and hashing the labels that repeat (607e758) | 930 | 680 | 12 |
| **Keep unchanged labels in place, and move offsets instead of slices** (52693be) | **580** | **580** | 31 |

**The whole path.** `medium` on 30 stores and 2 query nodes, for 15 to 20 s. A throw-away sender posted its million series
at 20 times their real rate, one sample a series and 2,000 a request, in an open loop. CPU is from `/proc`.

| Version | µs a sample: query nodes | stores | all | Context switches a second, each store |
| --- | --- | --- | --- | --- |
| The first (5b293e5): 1,000 batches a second from each query node; one run | 2.84 | 5.77 | 8.6 | |
| With the last decoder, and the final chunk format; two runs | 1.38, 1.46 | 5.00, 5.35 | 6.4, 6.8 | 5,100, 6,000 |
| **500 batches a second, and one leader a triple** (7a3a950); two runs | **1.25, 1.41** | **3.36, 3.58** | **4.6, 5.0** | 3,000, 3,100 |

The last row also has aligned heartbeats (4ae0d86) and prefetching in the index and head; we did not separate their shares.
Its requests took 80 to 92 ms at the median. Its profile is flat: of a store's time, a fifth each goes to looking up series
on the leader, to applying on three replicas, and to Raft with its log.

The same load on **300 stores** took 12.1, 11.1 and 9.6 µs a sample at 1,000 batches a second, at 500, and at 500 with
shared leaders. Those figures include about 3.5 to 5 cores that 300 stores used when idle. The machine was oversubscribed,
none of the three quite kept up, and 3 to 16% of requests got 503.

**A zone paused** for 8 s in mid-run, on 30 stores: at 300,000 samples a second no request failed, and the slowest took
1.96 s. At 1.33 million the slowest took 2.3 s, and 169 of 16,625 got 503 well before their timeout.

## Choice

- Each shard has a *lane* on each query node, with one batch in flight. Lanes draw on one budget of batches a second, so a
  request to an idle node waits for nothing, and under load batches grow instead of multiplying.
- A triple's three shards have one leader, and their lanes take their turn together. Their entries and ticks then share
  messages and syncs.
- The leader replaces known labels by ids, so the log carries a few bytes a sample and not 200.
- A lane that has waited 300 ms asks the other replicas who leads, and drops its leader as soon as another does. Sending a
  batch twice is harmless, so no doubt needs settling.

It costs latency: under load a request waits up to shards / 500 seconds, which is 0.6 s with 300 shards, so senders need
that many requests in flight. Waiting samples hold memory, so pacing stops when they have a quarter of the node's pool, and
new requests get 503 at a half. A leader also does three shards' look-ups while its two peers do none.
[195](195-give-each-leader-a-turn-in-every-round.md) bounds that wait.

**We missed 3 µs.** The next step, not tried, is to send a 128-bit hash of the labels, and the labels only when the leader
does not know it. We estimate that it saves 1 to 1.5 µs, and most of the memory of waiting samples. It needs a second round
trip for new series, a second table of them on each leader, and trust in a hash. [080](080-name-a-series-by-its-digest.md) takes that step.

## What failed

- Skipping a tick whenever an entry was proposed within the last beat. It let an idle shard's safe time grow older than its
  test allows, to save at most two small entries a second. Dropped.
- With one leader for three shards, a leader whose disk filled up was sometimes replaced in just over the second that the
  simulation allows: it wrote less often, so it noticed later, and word of it could be overtaken by its last entry. Now the
  others do not wait for its turn to stand, and it repeats the news. The worst of 20 seeds is 340 ms.

## Wrong guesses

- We expected allocation to be the decoder's cost, and removed it. A quarter of a query node's time then went to *write
  barriers*, from storing slices while the collector ran, which the benchmark alone never showed.
- We expected a batch to cost half a millisecond over its three replicas. At a low rate it is over 2 ms, half of it in the
  kernel: `medium` at its real 67,000 samples a second takes 2.6 to 2.9 cores, at 1,000 small batches a second.
