# Hold back a tenant's surge of reads by the other tenants' latency

[349](349-have-a-flood-rest-between-its-reads.md) later met the goal for a flood of queries too.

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

## Result

The goal is met for a flood of series, and **missed for a flood of queries**, which takes the others' p99 of reads to about four times. There was no limit on queries. Each figure is one run's, in ms, over 30 s.

| Flood | The others' reads, p50 | p99 | p99 after the first 2 s | Their writes, p99 |
| --- | --- | --- | --- | --- |
| None | 3.2, 2.9, 2.6 | 7.2, 5.7, 5.3 | | 105, 115, 132 |
| Queries | 4.8, 5.2, 4.8 | 31, 25, 22 | 18, 19, 18 | 122, 128, 109 |
| Series, in the first run only | 2.9 | 7.5 | 7.2 | 113 |

None of their requests failed, and every tenant counted exactly its own samples. The flood got about 110 answers a second, where turns alone had given it 560.

Six earlier floods of series, of 15 s on older builds, gave 10.1, 10.2, 11.4, 11.6, 14.5 and, on a noisy host, 41 ms, against 7 to 10 without. On 4 cores, which decoding that flood fills, the others' writes took 1 to 2 s.

Two things probably keep the p99 up, though neither was tested: the first 24 reads on each node pass at once, and the window never closes below one read. Pauses between a surge's reads would lower it,
but would leave a team almost nothing during its own incident, on a cluster that is mostly idle.

## Wrong guesses

- That turns would be enough.
- The first reads of a surge counted as probes, so it taught the gate that slow was usual.
- The window doubled again from time to time. With few probes it overshot before any could object.
