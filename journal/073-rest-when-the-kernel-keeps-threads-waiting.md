# Let expensive work rest when the kernel keeps threads waiting

[110](110-keep-a-stores-queue-short-and-dull.md) has changed this.

This replaces the waves of [020](020-bottlenecks-in-order.md), row 3.

## Problem, and how we knew

[The queue](072-one-fair-queue-on-each-store.md) orders the work of one process. Where 300 stores share 32 cores, a fleet-wide scan makes a hundred of them
runnable, and the kernel runs them in turn. A rule is first in every store's queue, and still waits for a core on each, and then for the slowest of them.
`--scan-width` had kept scans to a few stores at a time, but each query node did that by itself, and it needed to know beforehand which scans were heavy.

## Options

`medium` on 30 stores of one thread, all on 4 cores. Twenty of them answer, five for each core; `standin` has three to six. 150 rules a second for 12 s
(`fanout-lab load --rate 0 --rule-rate 150`), beside three clients that ask for `sum(avg_over_time(http_requests_total[7d]))` in a loop. One build of `731c83a`, with the gain read from the
environment, in turn. The machine's load average was 30 to 60 from other work.

| | p50 of rules, ms | p99 of rules, ms | The stores' cores | An expensive query, s |
| --- | --- | --- | --- | --- |
| No expensive queries | 5 | 16 | 0.9 | |
| Nothing done | 37, 42, 40 | 88, 140, 106 | 3.7 | 9 to 10 |
| **Rest 4 × delay² times the work** | **13, 22, 22** | **35, 72, 62** | 3.2 to 3.3 | 10 to 13 |
| Rest 16 × delay² | 17, 26, 22 | 51, 80, 64 | 3.0 to 3.3 | 12 to 14 |
| Expensive slices on threads of low priority | not built again: in [020](020-bottlenecks-in-order.md) stores fell silent for 300 ms | | | |
| Count the runnable threads in `/proc/loadavg`, as `make -l` does | not built: it is blind to `taskset` and cpusets | | | |

The *delay* is how long a worker's thread has waited for a core, for each second that it has run, from the kernel's `schedstat`. The wall clock
would say the same of a slow disk. No rule failed in any run.

## Choice

After each 2 ms of expensive work, a worker sleeps in proportion to the square of the delay, and at most four times as long as it worked. The stores do not talk, yet settle where the kernel's queue is short,
because each rest shortens everybody's delay. A sleeping worker holds no lock and no part of Go's scheduler, as a thread of low priority would when the kernel takes its core away.

Only stores with one core do this, and only while cheap reads keep coming. **It costs** expensive queries up to a third more time. Rules are still two to four times slower than on an idle cluster.
It has not been run on `standin`.

## What failed

Resting beside neighbours that do not rest. With a load average of 160 to 190 from other work, the stores got 2.4 to 2.7 cores where they had had 3.5, and the rules gained nothing (p99 110 to 296 ms, against 120 and 144):
the neighbours took all that was given up. That is why a store with several cores never rests. It keeps one core free instead.
