# Shorten the round to 150 ms, and send a leader's batches in one message

This changes [195](195-give-each-leader-a-turn-in-every-round.md).

## Problem, and how we knew

A request waits for the turn of every leader that it touches, and so for nearly a whole round. With rounds of 200 ms, even [a quick take-over](850-replace-a-leader-between-ticks.md) left a p99 of 284 ms on 99 stores, one of which was always paused.
The target is 250 ms. But a shorter round has more messages, and those were not to cost more in all.

## Options

Nine stores and six query nodes, in memory, take 120 requests of 500 samples a second. The two builds ran side by side on five cores of a busy machine, three times for 12 s, beside fault tests.

| | Stores, cores | Query nodes, cores | Query nodes' writes to files and sockets, a second | Median, ms | p99, ms |
| --- | --- | --- | --- | --- | --- |
| Rounds of 200 ms, and a message for each shard | 0.41, 0.31, 0.30 | 0.32, 0.30, 0.28 | 1,639, 1,563, 1,560 | 180, 190, 201 | 270, 268, 290 |
| **Rounds of 150 ms, with convoys and later pings** | 0.29, 0.29, 0.29 | 0.32, 0.30, 0.29 | 1,436, 1,422, 1,407 | 148, 148, 154 | 200, 225, 229 |

The first row pings a leader after 20 ms, and the second after twice the usual time of a call. In one earlier run with the same pings for both, convoys alone saved a tenth of those writes, and no CPU beyond the noise.
Rounds of 125 ms then cost 8% more than those of 200. Release 0.3.0, which pings after 50 ms, was not timed.

On 99 stores with one always paused for 2 s, and 40 requests of 1,000 samples a second, the p99 was **193 ms** and the slowest 254 ms. None failed. That is one run of 40 s, in which 7 of the 20 pauses hit a leader.

## Choice

One round replaces the two of 100 and 200 ms, and the counting of requests that chose between them. It costs a sender with few requests in flight a third of its speed on a large cluster.

A convoy is the old calls in one message, and the transport already sends such calls' replies together. So it needs no new call and no cluster version. A call to a leader also no longer has a goroutine of its own.

**Rounds stay, and so does the trial of steady senders.** These are reasoned, and were not run:

- With windows, 5,000 requests a second on `full` would still be 5,000 batches or more, each with its own syncs. Rounds make 900 syncs a second of them on the leaders, and a Prometheus's request meets dozens of shards anyway.
- Group commit on the store, with no turn on the query node, has a batch wait for its predecessor and then for its own round. That doubles the tail.
- A rule by load alone cannot tell a steady sender from one that waits for each answer, and would hold the second to seven requests a second.

## Wrong guesses

We expected the messages themselves to be the cost. An idle store switches threads 330 times a second for about 30 events, and Go's scheduler and its monitor were a quarter of a lightly loaded store's profile.
