# Hold back a tenant's surge of reads by the other tenants' latency

## Problem, and how we knew

One tenant's flood should at most double the others' p99. `fanout-lab neighbours` measures that on `medium`, divided among 1,000 tenants of Zipf sizes, with 30 stores and the load on one machine of 32 cores.
The others ask 300 queries a second. The largest tenant adds 2,000 that no cache has, or 500,000 new series a second against a limit of 200,000.

With tenants only taking turns in the queue, a flood of queries took the others' p99 from under 10 ms to 0.5 to 1.4 s. Admission keeps the stores full, so a read that goes first still waits on them.

## Options

| Option | Outcome |
| --- | --- |
| Turns alone | p99 of 521, 862 and 1,371 ms in three floods of 15 s |
| A limit on running queries | Kept, but an operator must choose it, and it holds on an idle cluster too |
| Turns on the stores | Not built. A fragment that has begun keeps its core |
| A window for the reads beyond a tenant's habit, which the others' latency closes | Chosen |

## Choice

A read belongs to a surge if its tenant is beyond twice its usual rate, after a dashboard's worth at once. Surges share one window. The small fragments of all other tenants are probes: a slow one closes the window, and a prompt one opens it a little.
A tenant that is alone is never held back.

## Wrong guesses

- That turns would be enough.
- The first reads of a surge counted as probes, so it taught the gate that slow was usual.
- The window doubled again from time to time. With few probes it overshot before any could object.
