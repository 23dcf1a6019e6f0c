# Hedge on silence, and take the hedge back

Since [078](078-one-account-of-a-peers-health.md), these bounds are kept in `transport`, for all reads. [230](230-pass-over-stores-that-lag.md) hedges small jobs sooner.

## Problem

A query needs every shard. With 100 stores asked and one in a hundred paused, most queries meet a paused one. But a store that
takes two seconds may simply have two seconds of work, and asking a second store for it doubles the heaviest queries.

## Options

`medium`, 30 stores on 32 cores, 24 s a run, the same 1,773 requests each time. It saturates at about 220 a second.

    fanout-lab load --mix uncached --rate 75 --rule-rate 0 --writes long --seed 7 --fault stragglers --fault-at 4s

| | Fault | p99 | Shards asked again | Stores' CPU |
| --- | --- | --- | --- | --- |
| No hedging | stragglers | 183 requests time out at 10 s; p50 is 7.4 s | 0 | |
| A timer of 100 ms (`2fca5dc`) | none | 246 ms | 5.3% | 12.4 cores |
| | stragglers | 270 ms | 6.8% | 13.0 |
| **Silence** (`f453c59`) | none | 369 ms; 235 at 60 a second | 0.01%; 0 | 11.5 |
| | stragglers | 248 ms; 263 | 0.12%; 0.17% | 11.2 |
| | a zone paused | 305 ms; 253 | 0.19%; 0.24% | 10.9 |

These are single runs, and p99 moves by a third between them: the healthy run at 75 was the slowest. So the timer and silence
cannot be told apart by latency. They can by work: the timer's 5% are the largest fragments, and cost 8 to 16% more CPU. On
`standin` it would run every fleet-wide scan twice.

Without hedging, a stuck fragment also holds its place in a lane, and so stalls queries that would have missed the paused store.

## Choice

Whoever waits for a store pings it, after 15 ms without a frame. The store's reader answers, whatever its handlers are doing.

| A store that is | Is hedged |
| --- | --- |
| silent for 40 ms | while an allowance of 4% lasts |
| silent for 300 ms | always |
| speaking, but four times slower than half of the shards, and 100 ms more | while the allowance lasts. If it then loses, it is asked last for 3 s |

A store that owes a pong is asked last by every later query, so a pause costs its 50 ms once. The feed's polls find it again.

## What failed

All three failures came from `standin`, where 300 processes share 32 cores and a healthy store can be silent for long.

1. **False alarms fed on themselves.** One flagship made 274 hedges and took 10.6 s, not 3.3. Now a hedge is recalled when its store
   speaks again, so a false alarm wastes no more than the silence lasted.
2. **Fixed bounds called a starved cluster dead.** A cold cache gave 50,000 503s for "silent" stores that were only late. Now each
   bound grows with the time that the *other* stores take to answer pings, and fragments queue on the query node.
3. **Any store could merge,** so every store came to have links to dozens, each pinged 50 times a second. Now the same few merge,
   and a job's checks get rarer as it ages.

## What it costs

A cluster of one triple has nothing to compare a slow store with, and hedges only silence. On a starved cluster, a shard that is
really lost takes longer than 2 s to be reported.
