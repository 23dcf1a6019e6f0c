# Fold short windows eight at once, and slide long ones from a pivot

Amended by [063](063-slide-only-where-nothing-magnifies.md): a long window now slides only where the query cannot magnify its error.

## Problem, and how we knew

Ten range functions had a kernel, and those that need more than a window's edges read every window whole. Against
VictoriaMetrics, its CPU over ours was 0.3 for `avg_over_time` of a day, and 0.2 to 0.5 for `quantile_over_time`,
`stddev_over_time`, `changes`, `deriv` and `predict_linear`.

A sliding result must meet two demands. It must be within promise 1 of Prometheus, even where Prometheus's own
arithmetic is ill-conditioned. And it must not depend on the grid, or a cached step and a fresh one would differ.

## Options

| | Verdict |
| --- | --- |
| Add what enters and subtract what leaves | Not built. The rounding then depends on where the grid began, and a NaN never leaves |
| Exact prefix sums | Built for whole numbers, where they have Prometheus's bits. Not built for variances and regressions, which would need about 160 bits |
| Slide every window from a pivot | Built: commit 59daad6. It failed a test of Prometheus's; see below |
| Fold every window, eight at once | Prometheus's bits, but the cost grows with the window |
| **Fold up to 100 samples, and slide beyond** | Commits c1c83e3 and 7e14638 |

Nanoseconds a point on a gauge, from `go test ./internal/promql/kernel -run none -bench Kinds/memory -benchtime 6x`, both
run at the same time. The machine was an AMD EPYC with AVX-512 that had four times more work than cores; the same figure
moved by up to half from run to run. The first column also has the decoder from before [061](061-locate-then-fetch.md).

| Function, window, step | Always slide, in Go (59daad6) | Now |
| --- | --- | --- |
| `avg_over_time`, 5 min, 1 min | 78 | 13 |
| `avg_over_time`, 1 day, 10 min | 530 | 125 |
| `max_over_time`, 1 min, 15 s | 26 | 7.3 |
| `max_over_time`, 1 day, 10 min | 300 | 172 |
| `stddev_over_time`, 5 min, 15 s | 26 | 37 |
| `deriv`, 5 min, 1 min | 110 | 33 |
| `predict_linear`, 6 h, 10 min | 653 | 219 |
| `quantile_over_time`, 5 min, 1 min | 215 | 67 |
| `quantile_over_time`, 6 h, 10 min | 4,790 | 4,530 |

Whole queries, with `fanout-lab cost --dir DIR --peers --only 'range functions'` on a seeded `kinds`, on four busy cores:

| Peer | Shapes | Its CPU over ours: geometric mean | Worst | Best |
| --- | --- | --- | --- | --- |
| Debian's VictoriaMetrics | 52 | 10.7 | 2.25: `quantile_over_time`, 10 min at a step of 10 min | 70 |
| Prometheus's engine, for what that cannot run | 11 | 13.2 | 2.96: `integral` | 71 |

## Choice

A window of up to 100 samples is folded in Prometheus's order, with a window in each lane of a vector, and has its bits.

A longer one is the sum of two halves, which meet at the multiple of the window's width that it contains (van Herk;
Gil and Werman). Each sample is read twice, nothing is subtracted, and the clock alone fixes the order. Beside each result
the kernel bounds its own error and Prometheus's. If they may add up to 1e-10 of the result, it folds that window after all.

Quantiles keep the window in order. Up to 384 samples, a key is replaced in one pass of minima and maxima, with no search.

It costs this:

- A query that subtracts two long-window results that are nearly equal magnifies their error of up to 1e-10, and can break promise 1. It did, for ordinary queries, and
  [063](063-slide-only-where-nothing-magnifies.md) mends that.
- An ill-conditioned window, such as the `deriv` of a large counter that hardly moves, or one that holds a NaN or an infinity, costs by its length.
- `double_exponential_smoothing` and `integral` do not slide, and a long quantile still moves part of its window for each sample.
- The folds have no AVX2 twin. There, `deriv` of 5 minutes took 195 ns a point.

## What failed

- Sliding short windows. Prometheus's suite expects `predict_linear(x[50m], 3600) - (x + deriv(x[50m]) * 3600)` to be 0, and
  we gave 2.3e-13. Each term was well within 1e-9. A test of our own also holds means of up to 81 samples to Prometheus's bits.
- Gathering each lane's samples. Windows that are far apart are now loaded as rows and turned on their side, which is also one path in place of two.

## Wrong guesses

- We expected sliding to beat folding at any length. Of the short windows above, it does so only for the variance.
