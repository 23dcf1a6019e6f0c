# Beside 0.3.0, with windows as the default

[The benchmarks](1070-the-figures-before-0-4-0.md#beside-030) have these runs and their method. This keeps the figures that they replaced, and what is not explained.

## On `medium`

The earlier runs were of `aab53bcf`, without windows, with seeds 9120 to 9122.

| | 0.3.0 | `aab53bcf` |
| --- | --- | --- |
| The flagship's CPU, ms | 942, 938, 893 | 788, 797, 873 |
| `week` while a zone is paused: dashboards' p99, ms | 24, 20, 26 | 22, 23, 24 |
| Its rules' p99, ms | 15, 12, 15 | 10, 13, 11 |
| Its writes' p99 over the whole run, ms | 248, 167, 164 | 22, 33, 43 |
| CPU for a written sample, µs. The aim is 0.6 of 0.3.0's | 3.58, 3.57, 3.60 | **3.28, 3.32, 3.35** |
| The same for a sample that both senders of a pair send | 12.86, 13.12, 13.21 | 5.45, 5.99, 5.69 |
| New series, thousands a second. The aim is twice 0.3.0's | 73, 93, 88 | **124, 121, 136** |
| A store's anonymous memory with pairs, MiB | 387, 442, 393 | 562, 615, 572 |

The flagship took 0.85 of 0.3.0's CPU then, and 1.36, 0.82 and 1.09 now, seed by seed. It is timed beside two clusters that take writes, and its runs spread widely. We have not found whether windows cost it anything.

## `day` on 300 stores

The earlier runs were of `6e3f12b2`, with seeds 9110 to 9112, on a calmer host. 0.3.0 failed 86, 78 and 78% of the dashboards' queries, and that build 64, 61 and 68%, with 30 to 37% of its rules and a p99 of writes over 21 s.

Now no rule fails, and the dashboards fail 59, 31 and 4%. The best run is the one from which the host took nothing, but the seeds differ too. The runs do not separate the stores' lower priority from the other changes. `people` was not run again.

## Thinning on 2,000 seeds

`store.TestStoresEqualTheModelOfHAGroups` passed seeds 5,100,000 to 5,101,999 on `f75f8b1c`.
