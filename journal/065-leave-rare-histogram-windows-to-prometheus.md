# 065. Give native histograms kernels for the windows that raise nothing, and leave the rest to Prometheus's functions

## Problem, and how we knew

One native histogram sent a store's whole fragment through Prometheus's engine. Over the 17 native shapes of `fanout-lab cost`, the build at
`31fdb5e` took 2.4 times the CPU of that engine on its own chunks.

## Options

`fanout-lab cost --dir DIR --only native --every-peer`, on `kinds` seeded with `--history 80h`, six stores with two threads each. The figure is
the CPU of Prometheus's engine over ours. Every run shared its 32 cores with other work, at a load of 120 to 200, and a single shape
moved by up to two times between runs.

| Build | Mean of 17 | Worst | Best |
| --- | --- | --- | --- |
| `31fdb5e`: the engine, for whole fragments | 0.42 | | |
| Kernels, on headers of varints (`28173cc`) | 7.9 | 2.6 | 19 |
| Vector decoding, and dense sums on the wire (`9c62e5c`) | 10.5 | 1.8 | 34 |
| **Vector arithmetic, prefetched sums, and reused results** (`b0225b4`) | **13.0** | 4.2 | 51 |

Not built: a row type of our own, with one matrix of buckets for all steps. Every operator would have needed a second form for it.

## Choice

A row keeps Prometheus's `FloatHistogram` for each step, but a selector owns those and overwrites them in its next batch, so nothing is allocated for a point.
A kernel takes a window only if its histograms have one schema and kind, and no float is among them. It then has the engine's bits, and
never raises an annotation. It hands any other step to Prometheus's own function, for that series and that stretch of steps alone. So no
warning is written twice, and the two paths cannot give different bytes.

- `rate`, `increase`, `delta`, `irate` and `idelta` read the window's edges, and the histogram before each reset. Under `histogram_count`,
  `histogram_sum` and `histogram_avg` they read no bucket, except to compare two runs that meet at the end of a block or at a reset.
- A rate that goes straight into `sum` or `avg` keeps its empty buckets, so that it is added as one row.
- `histogram_quantile`, `histogram_fraction`, `histogram_stdvar` and trimming look up the few bounds that they need. With negative or custom buckets, or a
  schema below 0, they use Prometheus's iterators.
- `sum_over_time` and `avg_over_time` add each window afresh, and only if its histograms all list the same buckets. They do not slide.
- `anchored` and `smoothed` ranges of histograms, and subqueries over them, have no kernel.

The aim was a twentieth of the engine's CPU. Steps of 10 minutes come near that (13 to 51 times), because the engine decodes 40 histograms for each.
At 15 s it decodes one, and our 300 to 850 ns a point are spread evenly over decoding, arithmetic and the exact sum: 7 to 13 times.
Two shapes stay under five times: 17 series over 721 steps (4.7), and one step of 200 series (4.2, in 6 ms).

## What failed

The fuzzer found two corners, and neither is mended.

Prometheus's storage adds empty buckets to the histograms of a chunk, so what it returns depends on where its chunks end. That shows in `changes`,
`==`, and multiplying by an infinity. We return each histogram as it was written. The kernels are fuzzed with changing layouts against the
engine on plain lists, and whole clusters only with layouts that Prometheus's storage leaves alone.

The mark that a counter was not reset depends on a sample up to five minutes before the window, and the cache does not watch that sample. No answer of
the API carries the mark. Dropping it from rows failed six cases of Prometheus's own tests. It can decide one warning, below
`histogram_count` and the like, and there a cache key now reaches five minutes further back.
