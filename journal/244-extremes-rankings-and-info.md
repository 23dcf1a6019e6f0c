# Pass over long steps in vectors, keep rankings flat, and plan `info` with an offset

## Problem, and how we knew

Profiles of `BenchmarkPanels`, and `fanout-lab cost`, showed three kinds of real panel far from their limits. Figures are CPU on one store with AVX-512, taken as in [243](243-lay-a-series-on-one-strip.md#figures).

| Panel | Where the time went | Change | ms before, after |
| --- | --- | --- | --- |
| A week of `max_over_time(x[1h])` | 60% in a fold of eight windows at once, which turns samples on their side | Where a step has eight samples or more, pass along each window. In long ones, take the extremes of blocks of 64 | 25.2, 11.5 (0.45) |
| The same with `[10m]` | | | 9.0, 7.4 (0.83) |
| A week of `avg_over_time(x[6h])` | 49% in prefix sums | Eight at once | 17.0, 10.1 (0.59) |
| `topk by (instance) (1, kube_pod_info)`, as dashboards write it in joins | An allocation with pointers for each group and step | All heaps in one list, with a series' labels kept once | 26.5, 14.8 (0.56) |

Decoding alone is now about a third of the gauges' time, so no further kernel can gain much. Extremes need AVX2, and prefix sums AVX-512. Without those the old code runs.
A join to an info series was not changed: the matcher was not among its profile's top fourteen functions.

A ranking still sends each cell by itself. Runs of one series would be far smaller for info metrics, but need a new encoding of partials. That was not built.

## What is left to Prometheus's engine

We meant to run it on all cores, by cutting its range into parts. But the planner leaves an expression to the engine only in corners where the answer follows from how the engine
walks the whole tree ([pushdown.md](../docs/internals/pushdown.md)), and such a node is not divisible by steps. We did not try to prove single corners safe.

The one such shape that `fanout-lab cost` had, and that a dashboard would use, was `info(x offset 1h)`. It fetched every raw sample, and took 622 ms against 81 in Prometheus's engine alone.
The planner now works out the offset at which `info` selects its series, and runs it like any other `info`. Its new cost was not measured. `info` over an `@` is still the engine's, on one core.
