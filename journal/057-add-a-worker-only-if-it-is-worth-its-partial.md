# Add a worker only if it is worth its partial, and let a store's heap grow between collections

## Problem, and how we knew

The kernels had become a third faster ([061](061-locate-then-fetch.md)). Yet with six stores on twelve cores, `fanout-lab cost` gave sums of rates only 1.17 times less CPU
than `da280d1`, and 30 of 238 shapes took more, the worst 2.5 times as much. In between, a scan had begun to use all of a store's cores ([072](072-one-fair-queue-on-each-store.md)).

We profiled the stores with `perf record -g` and Go's allocation profile, on the dataset `kinds`.

- In `sum by (region) (rate(x[5m]))`, scanning was 63% of their CPU. The collector's threads took 11%, the runtime's monitor thread 6%, and futexes 6%.
  A store keeps its blocks and index outside the heap, so its heap's goal was 10 MB, and one store collected 93 times in 137 queries.
  Partials were 62% of what it allocated, and their encodings for the merge 23%.
- In the same sum of native histograms, page faults alone took 28%. Each of up to seven workers built nearly the whole partial, and the runtime mapped that memory anew.

## Options

The tables give milliseconds of CPU, then of wall time: `fanout-lab cost --dir A --beside B ... --only ...`, six stores with `--cpus 8` and 1 GiB each on twelve cores.
The machine was busy with other work (load 40 to 90), so compare only within a row, and distrust differences under a fifth. The variants were trial builds, and were not committed.
In this first run the heap's floor was an eighth of the memory limit, and further workers could add an eighth to a scan's price.

| Query | Before | Floor for the heap | Fewer workers | Both | Floor, and one worker |
| --- | --- | --- | --- | --- | --- |
| sum of rates, 15 s steps | 49, 11 | 34, 9 | 33, 9 | 28, 9 | 24, 12 |
| sum of rates, 10 min steps | 52, 12 | 42, 11 | 55, 13 | 41, 11 | 37, 18 |
| `topk by (region) (3, x)` | 159, 35 | 86, 26 | 114, 28 | 64, 25 | 51, 27 |
| classic quantile by `le, route` | 72, 19 | 40, 15 | 40, 15 | 31, 15 | 34, 16 |
| native quantile by region | 363, 113 | 282, 120 | 367, 121 | 255, 103 | 184, 97 |
| geometric mean of 8 shapes, over "before" | 1, 1 | 0.65, 0.83 | 0.75, 0.87 | 0.53, 0.77 | 0.46, 0.94 |

With a share for further workers of 1/8, 1/16 and 1/32, that mean was 0.56, 0.54 and 0.52 in CPU. At 1/32, sums of rates took 0.95 of their former wall time, against 0.74 at 1/16.

## Choice

- A store's heap may grow to a sixteenth of `--memory-limit`, and at most 256 MiB, before it is collected. With 128 MiB or less, that changes next to nothing.
- A scan's workers beyond the first may add a sixteenth to its price. Each counts as 100 µs plus its partial, at 2 ns for each byte so far, or at a third of the price of
  the scan's groups if that is more. These three figures are estimates. A scan that follows another's pass is exempt, or it would fall out of the pass.

| Geometric means: the time of `da280d1` over ours | CPU before | CPU now | Wall before | Wall now |
| --- | --- | --- | --- | --- |
| 27 sums of rates | 1.17 | 1.69 | 2.22 | 2.01 |
| 25 selectors and aggregations | 1.18 | 1.76 | 1.92 | 1.89 |
| 5 classic histograms | 1.17 | 1.92 | 1.76 | 1.83 |

"Before" is another run, on quiet cores, in which our cluster was filled by backfill; for "now" it was seeded with the same samples. Three of these 57 shapes still take more CPU
than at `da280d1`, the worst 1.14 times as much. The two shapes of native histograms that were nearest to Prometheus's engine went from 1.65 and 2.8 times less CPU to 6.2 and 8.4.

**It costs** a small store up to that sixteenth in garbage. Prices were fitted before this change, and stores now take 0.76 of them on these shapes.

## What did not help

- **Going by the partials' size alone.** A partial of histograms is still small when the second and third workers start. The native quantile by region took 305 ms before,
  249 by size alone, and 162 with the price of its groups.
- **Any of this, for the flagship on `medium`.** In six runs each, taken in turn, it took 1,180 to 1,590 ms of CPU before and 1,330 to 1,450 after. There 96% of the stores'
  profile is inside morsels, about 1% in the queue, and 5% in adding to partials. With one worker for each store it took 1,370 ms in 690, against 1,510 in 220 with seven (one run each).

## Wrong guesses, and what is open

We suspected the queue's lock, its slices of a millisecond, and the restart of fetching ahead at each morsel. The queue is about 1% of either profile of a sum of rates.
The restart is at most the 6% that all fetching ahead takes.

On a quiet machine of 32 threads, the flagship takes 31 to 33 ns a point, against 29 to 33 at `da280d1`, in 130 ms against 345. So it misses its goal of a third less CPU there.
Since the time is in the kernels themselves, the likely cause is that threads share cores or memory bandwidth once all of them are busy. **That is not shown**:
our machine was never quiet, and has no hardware counters. Running both builds there with `--cpus 1` would tell.

## Afterwards

The flagship was timed again on a quiet machine, with fewer cores, at `b1846ac`. [Journal 175](175-keep-one-set-of-figures.md#the-flagship-and-week-on-medium) has the table. With one thread a store it takes 10 to 20% less CPU than `da280d1`,
so running in parallel explains only part of the missing gain. It takes 22 to 35 ns a point there, and 13 to 18 on the machine where the kernels were tuned. We take it to be bound by memory there, since it reads nearly all of its family's bytes. If so, only a
layout that lets it skip more of them would help.
