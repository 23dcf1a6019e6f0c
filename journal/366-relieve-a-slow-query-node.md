# Relieve a query node that is short of cores

## Problem, and how we knew

On `full` ([260](260-run-full-on-machines.md)) the rules' tail was that of single query nodes. This is the share of each node's rules that were slow, in 20 s of its own metrics.

| | Best four nodes | Second worst | Worst |
| --- | --- | --- | --- |
| Warm `week`: over 100 ms | 0 to 0.4% | 8% | 53% |
| `day`: over 2 s | 0 to 6% | 7% | 61% |

Under `week`, the worst lost a fifth of its CPU to its host. Its fragments all outlasted the first check at 25 ms, so it also pinged every store for each.

Under `day`, the worst was a healthy one. Its rules had hardly queued for the stores. It seems to have owned the incident's busiest rows ([291](291-share-subtotals-and-give-a-crowd-one-owner.md)):
operators over shared rows took 18% of its CPU, 2,488 queries were running, the queue for its cores stood at 5 s, and 7.6 of its pool's 8.4 GB were reserved.

## Choice

- An owner gives a query over shared rows back if eight more wait for its cores than for the asker's. That node then fetches the rows too, once it sees a crowd. **It costs** the stores those rows' refreshes again for each such node.
- A fragment pings no store until it is twice as old as its class's usual median, or 100 ms. In a model whose stores all take 60 ms, a store then gets one message for a fragment, and no ping. **It costs** such a node up to 75 ms more to notice a silent store.

## What failed

We first put off the whole check. But that is also what ends a job which all replicas have refused, and goodput in `overload.TestAdmissionKeepsWithinTheStoresMemory` fell from over 0.85 to 0.60.
