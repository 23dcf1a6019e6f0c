# What still pays with windows

## Problem, and how we knew

Fusing, subtotals, shared rows, standing panels and three ways of steering all softened the cost of asking every store. With windows most fragments ask two, so some might only be code.

## Options

Each was switched off in one build. Two clusters ran side by side on five busy cores, with one seed: `medium`, aged, on 24 stores, with windows. Each row is **one pair**, unless it has two figures. No checked answer was wrong.

| Switched off | Traffic | On | Off |
| --- | --- | --- | --- |
| Fusing | 417 built-in rules a second, for a minute: fragments | 5,081 | 29,996 |
| | CPU of the stores and of the query nodes, s | 60.3, 18.1 | 60.0, 22.6 |
| Subtotals | 417 rules a second by HTTP: fragments a second | 415 | 478 |
| | CPU of 16 stores and of the query nodes in 15 s | 8.5, 7.7 | 9.0, 8.3 |
| | An incident at 440 a second, in an overload: failed | 28% | 54% |
| Shared rows | The same, at 400 and 440: failed | 27%, 33% | **12%, 12%** |
| | Fragments a second on the job's window | 154, 142 | 229, 207 |
| Standing panels | `week` at 200 a second: cached panels that reached the stores | 7.7% | 14.3% |
| | Their p99, ms | 182 | 215 |
| | The query nodes' CPU in 15 s | **5.1** | 4.0 |

Steering needs machines that differ, so those rows are from the simulations of package `scatter`. Only the last has narrow fragments, but the wide ones of the others are still 15% of `week`.

| Switched off | Simulation | On | Off |
| --- | --- | --- | --- |
| By a replica's room | Beside a full machine: the median of each seed, ms | 63, 82, 94 | 125, 99, 82 |
| Shedding | The same | 63, 82, 94 | 127, 200; the second's p99 of 1.4 s ended the test |
| By calls under way | A crowded window: jobs over 30 ms, of 5,000 | under 25 | 3,271 |

## Choice

All stay. Clusters of under 24 stores and those from 0.3.0 have no windows, and all but shared rows gain something with them too. Only a limit went: the one on shared rows for a node that is short of cores ([920](920-why-day-fails-on-300-stores.md)).

**Shared rows lost both pairs.** There the query nodes were the bottleneck, and without rows they left the joins to the stores. But that sends half as many fragments again to one window, and more as the crowd grows.
At 1,200 a second with a zone lost, we expect its four stores to be the bottleneck, which five cores could not show. If a run on 32 cores says otherwise, `fromShared` should try no rows for a narrow fragment.

Fusing no longer saves the stores anything, presumably because a fused fragment asks the windows of all its jobs. It saves the query nodes a fifth.
