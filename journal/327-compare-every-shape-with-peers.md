# Compare every shape of query with the peers again

The last such comparison was from before 0.1.0 ([175](175-keep-one-set-of-figures.md#every-shape-of-query)), so we did not know which shapes lose today.

This is one run of `fanout-lab cost --peers` at `e724a04`: `kinds`, seed 1, six stores, and four cores of a shared AMD EPYC. All 254 answers were checked, and were right.
The peer is Debian's VictoriaMetrics 1.79.5 for 213 shapes, and Prometheus's engine for the other 41, native histograms among them. The run predates [312](312-read-a-counters-tables-as-one.md).

## Groups

These are geometric means of each shape's median.

| Group | Shapes | Our CPU, ms | Our wall time, ms | Peer over us: CPU | Wall time |
| --- | --- | --- | --- | --- | --- |
| Sums of rates | 27 | 24.7 | 11.3 | 18.32 | 11.65 |
| Range functions, short windows | 36 | 41.9 | 18.7 | 9.26 | 8.01 |
| Range functions, long windows | 27 | 21.5 | 9.9 | 12.99 | 8.99 |
| Selectors and aggregations | 25 | 23.2 | 11.1 | 13.79 | 10.38 |
| Value and label functions | 32 | 24.9 | 11.5 | 13.74 | 11.08 |
| Binary operators | 30 | 21.1 | 10.1 | 20.25 | 15.04 |
| Subqueries | 7 | 21.8 | 10.1 | 14.12 | 8.88 |
| Classic histograms | 5 | 12.8 | 6.4 | 14.83 | 11.82 |
| Native histograms | 16 | 80.9 | 37.2 | 14.64 | 30.61 |
| Other panels | 13 | 34.6 | 16.0 | 15.96 | 11.72 |
| Left to Prometheus's engine | 2 | 85.9 | 50.4 | 0.33 | 0.52 |
| The newest step | 14 | 13.4 | 6.5 | 6.76 | 5.57 |
| One series | 6 | 4.9 | 2.6 | 0.31 | 0.53 |
| Look-ups | 14 | 5.3 | 2.6 | 0.26 | 0.46 |
| All | 254 | 23.9 | 11.2 | 9.71 | 8.37 |

## The shapes that lose

| Peer's CPU over ours | Our CPU, ms | Peer | Group | Shape |
| --- | --- | --- | --- | --- |
| 0.05 | 5.3 | VictoriaMetrics | look-ups | `1h-1d /label/__name__/values` |
| 0.07 | 3.1 | VictoriaMetrics | look-ups | `1h /series $oneGauge` |
| 0.07 | 4.3 | VictoriaMetrics | look-ups | `1h-1d /labels` |
| 0.07 | 2.9 | VictoriaMetrics | look-ups | `1h /label/job/values` |
| 0.07 | 5.2 | VictoriaMetrics | look-ups | `1h /labels` |
| 0.08 | 2.8 | VictoriaMetrics | look-ups | `1h-1d /label/job/values` |
| 0.11 | 4.4 | VictoriaMetrics | one series | `now $oneGauge` |
| 0.12 | 6.3 | VictoriaMetrics | look-ups | `1h /label/__name__/values` |
| 0.22 | 4.6 | VictoriaMetrics | one series | `15s rate($oneCounter[1m])` |
| 0.24 | 471.7 | Prometheus | left to Prometheus's engine | `10m sum by (team) (info($memory83 - $memory83 @ end(), {__name__="kube_pod_info"}))` |
| 0.27 | 5.4 | VictoriaMetrics | look-ups | `1h /series $regular400` |
| 0.30 | 4.4 | VictoriaMetrics | one series | `1m $oneGauge` |
| 0.31 | 10.3 | VictoriaMetrics | the newest step | `now sort_by_label_desc($memory83, "instance")` |
| 0.33 | 4.1 | VictoriaMetrics | one series | `10m rate($oneCounter[5m])` |
| 0.44 | 15.6 | Prometheus | left to Prometheus's engine | `now sum by (team) (info($memory83 @ end(), {__name__="kube_pod_info"}))` |
| 0.53 | 6.7 | VictoriaMetrics | the newest step | `now sort_by_label($memory83, "cluster")` |
| 0.58 | 25.9 | VictoriaMetrics | look-ups | `1h /label/shipment_id/values` |
| 0.60 | 6.3 | VictoriaMetrics | one series | `10m avg_over_time($oneGauge[1d])` |

Look-ups and single series take three to four times the peer's CPU, where 175 found about 1.5 times. The two runs were not made in turn, and we did not look for the cause.

## Prices

Over 240 shapes, the stores take 1.10 times their price, and 25 are off by over a factor of 3. The extremes are 0.08, for `10m sum(avg_over_time($regular400[1d]))`, and 4.56, for `now sum by (region) (rate($pushed[5m]))`.
