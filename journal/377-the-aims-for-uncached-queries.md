# Where the aims for uncached queries and for bytes stand

[312](312-read-a-counters-tables-as-one.md) has the aims for wide scans. These are the others.

## Every shape

This is `fanout-lab cost` at `c2a83a32`, on `kinds` with six stores. The groups were dealt to eight clusters that ran at once, each on four cores of an AMD EPYC with AVX2. No answer was wrong.
Of three runs with `--peers`, the second ran out of time while the host took a fifth of the cores. Three more runs had `f3fbc21` beside it, with `--runs 7`.

| Geometric means | Shapes | The peer's CPU over ours | Its wall time | 0.1.0's CPU over ours |
| --- | --- | --- | --- | --- |
| Sums of rates | 27 | 17.0, 16.2 | 9.5, 9.3 | 1.69-1.74 |
| Range functions, short windows | 36 | 6.5, 6.3 | 5.2, 5.3 | 1.17-1.20 |
| Range functions, long windows | 27 | 11.1, 10.4 | 7.3, 6.8 | 1.12-1.14 |
| Selectors and aggregations | 25 | 14.5, 13.5 | 9.9, 9.0 | 1.71-1.76 |
| Value and label functions | 32 | 13.5, 13.0 | 9.8, 9.6 | 1.37-1.45 |
| Binary operators | 30 | 19.0, 17.9 | 12.8, 12.2 | 1.51-1.61 |
| Subqueries | 7 | 9.5, 10.1 | 5.7, 6.4 | 1.25-1.34 |
| Classic histograms | 5 | 15.9, 15.2 | 11.2, 11.0 | 1.44-1.50 |
| Native histograms | 16 | 14.5, 13.7 | 27.7, 25.6 | 1.28-1.35 |
| Other panels | 13 | 18.4, 18.0 | 13.1, 12.3 | 1.65-1.76 |
| Left to Prometheus's engine | 2 | **0.32, 0.35** | 0.47, 0.48 | 1.20-1.21 |
| The newest step | 14 | 11.8, 10.9 | 8.3, 7.6 | 1.16-1.19 |
| One series | 6 | **0.40, 0.32** | 0.73, 0.58 | 1.02-1.11 |
| Look-ups | 14 | **0.28, 0.26** | 0.51, 0.46 | 1.00-1.12 |
| All | 254 | 9.3, 8.8 | 7.4, 7.1 | 1.37-1.38 |

- **The aim of 20 times is missed.** Over the 202 shapes of [175](175-keep-one-set-of-figures.md), VictoriaMetrics takes 8.7 and 8.2 times our CPU. 175 found 11 for a slower build on another machine, so the machine matters much.
  Range functions gained least among the scans, and we have no profile of those groups that says why.
- **Three groups lose.** [375](375-the-floor-of-a-small-query.md) says why.
- In the three runs, 6, 4 and 6 shapes took a fifth more CPU than in 0.1.0, and at worst 1.39 times as much. No shape did so twice.

## Bytes

| | Aim | Measured |
| --- | --- | --- |
| `standin`, as 300 times its first shard, for seeds 1 to 3 | 75 GB | **92, 93 and 96 GB** |
| node_exporter 1.5.0: 951 series, 2,200 scrapes, stamped 1 s apart. The block alone | 0.65 bytes a sample | 0.575, and the same in 0.1.0 |

The second row is no gain. The aim was set for another machine's scrapes, which took 0.88 bytes and which we no longer have. We expect them to take that still.
The frames that were to save a quarter of real values were not built, so nothing is known to stand in their way.
