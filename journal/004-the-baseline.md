# Measure everything against a whole, slow first version

## Problem

Gains on a shared machine mean little as absolute numbers. They need something to be a ratio of, and that thing must already
give right answers, or a later version could win by doing less.

## Choice

The commit `cd63c2a`, tagged `baseline`: real processes, Raft, the seal, hedging and all of PromQL, with Prometheus's XOR chunks
on disk, Prometheus's engine on the shards, and no cache.

    fanout-lab seed --dir D --dataset small      # or medium
    fanout up --dir D
    fanout-lab cost --dir D --only '^flagship$'

| | `small`, 6 stores | `medium`, 30 stores |
| --- | --- | --- |
| Points in the flagship | 8.1 million | 100.9 million |
| CPU a point, all processes (range of 3 runs) | 2,338 ns (2,320 to 2,410) | 2,187 ns (2,178 to 2,321) |
| CPU a query | 18.9 s | 220.7 s |
| Wall time | 8.6 s | 23.0 s |
| Steps checked against the oracle | 1,009 of 1,009 | 100 of 1,009 |
| Bytes a sample, index included: `http_requests_total`; all families | 1.39; 1.64 | 1.39; 1.67 |
| Peak anonymous memory: a store; a query node | 21 MiB; 12 MiB | 29 MiB; 19 MiB |
| Idle | 0.13 cores | 0.57 cores |

On 32 cores of AMD EPYC, shared with builds and tests, and with no writes running.

## Wrong guesses

We expected the wall time to be the CPU time over 32. It is the CPU time over the number of triples, 2 and 10: a store runs a
fragment on one thread, and a query uses one store of each triple. That suits a busy cluster, and wastes an idle one.
