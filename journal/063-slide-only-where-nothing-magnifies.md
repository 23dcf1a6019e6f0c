# Slide a long window only where no operator above it can magnify the error

## Problem, and how we knew

[060](060-fold-short-windows-and-slide-long-ones.md) let long windows differ from Prometheus by 1e-10, and promise 1 allows 1e-9. But the
promise is about whole queries. An audit asked a cluster about a gauge of 1.7e9 that moves by 0.01, as a boot time does.
`x - avg_over_time(x[1h])` was off by 2e-5 at 862 of 3,420 points, `predict_linear(x[1h], 3600) - x` was off at 3,146, and
`x > avg_over_time(x[1h])` lost a point. The fuzzer of whole queries had missed it: none of its selectors had over 100 samples in a window.

## Options

| | Verdict |
| --- | --- |
| Weaken the promise | No. A z-score is an ordinary query |
| Always fold | Right and simplest, but up to 9 times slower where nothing needs it (the table below) |
| Slide under `sum` if a series' own values are not negative | Not built, because it is unsound. Another series, on another shard, can cancel it |
| Let shards report signs, and have the root ask again | Not built. One step's bits would depend on the other steps that were asked with it, and so on the cache |
| **Let the planner list the operators that keep a relative error small** | Chosen |

Nanoseconds a point for a counter that uses the whole mantissa, from
`go test ./internal/promql/kernel -run none -bench 'Kinds/seconds/(sum_o|avg_o|stddev|predict)' -benchtime 3x`, once, on a shared machine with AVX-512:

| Function, window, step | Sliding | Folding |
| --- | --- | --- |
| `avg_over_time`, 1 h, 1 min | 41 | 111 |
| `avg_over_time`, 1 day, 10 min | 248 | 1,893 |
| `stddev_over_time`, 1 h, 1 min | 38 | 326 |
| `predict_linear`, 6 h, 10 min | 266 | 1,926 |

## Choice

A call gets Prometheus's bits unless every operator above it is on a short list ([docs/pushdown.md](../docs/internals/pushdown.md#long-windows)). The mark depends on the
query's text alone, so a query always gives the same bytes. It is part of the fragment, of the cache's key, and of what makes two selectors equal in a shared pass.

Two functions need no mark. A mean of whole numbers comes from prefix sums, which are exact. And `sum_over_time` now slides only where the
compensation term is exact both in Prometheus's order and in ours, so that both round the true sum once. A mean cannot do the same,
because Prometheus divides the sum and its compensation separately, and how the true sum is split between them depends on the order.

It costs this:

- `sum(avg_over_time(x[1d]))` of fractions, and any comparison with a threshold other than 0, cost by the window's length. Without AVX-512 they fold one window at a time.
- The store prices a mean that may not slide as a fold, though one of whole numbers is far cheaper. The index does not say which series are whole.
  Three such shapes take 0.12 to 0.20 of their price, so they queue later and meet `--max-query-cpu` sooner than they need to.
- Of the 15 shapes that have these functions over long windows, two are slower: `sum(predict_linear($pushed400[30m], 3600))` went from 31 to 49 ms of CPU, and
  `sum(avg_over_time(rate($jittered400[5m])[1d:5m]))` from 27 to 46. The others are within 17% either way, and the geometric mean is up by 6%
  (one run of `fanout-lab cost --dir DIR --beside OTHER_DIR`, with `--only` naming those shapes, on `kinds` with three stores).

Every thirteenth world of the fuzzer now has ill-conditioned gauges, scraped each second. With sliding forced on, 28 of the first such world's 250 queries fail.

## Wrong guesses

- In 060, that magnified errors would be rare enough to list as a cost. Subtracting a series from its own mean is what a long mean is for.
