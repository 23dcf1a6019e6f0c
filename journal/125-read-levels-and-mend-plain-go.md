# Read a series that seldom changes as levels, and give plain Go better algorithms

Follows [028](028-avx2-twins.md) and [060](060-fold-short-windows-and-slide-long-ones.md).

## Problem, and how we knew

Without AVX-512, seven shapes of `fanout-lab cost` lost to VictoriaMetrics or tied, look-ups and single series aside. Decoding and
folding had only two versions: AVX-512, and plain Go that nobody had tuned.

In a profile of each panel over a week on `medium`, `changes(up[…])` and `avg_over_time(up[1d])` spent 56% of their time in one loop over
50 million samples, nearly all of them 1. The second was also priced as a fold of every window, 2 µs a point, where it took 0.17.

## Options

Nanoseconds a point from `go test ./internal/promql/kernel -run - -bench Kinds`, on a machine so busy that a figure moves by a third. Before is the
start of this work, `b2dd656` or `e1c09d3`. [Journal 175](175-keep-one-set-of-figures.md#with-avx2-alone-and-in-plain-go) has whole queries.

| Change | Case | Before | After |
| --- | --- | --- | --- |
| **Transpose a frame by swapping blocks of bits,** not by a table | `memory`, `avg_over_time` 24h at 10m, plain Go | 236 | 110 |
| **Fold with Knuth's two-sum,** which loses what Neumaier's branch does; keep the sums of times that lie alike | `memory`, `deriv` 5m at 1m, plain Go | 236 | 81 |
| **A regression's four sums in one AVX2 vector** | the same, AVX2 | 245 | 56 |
| **Fold two variances at a time** | `memory`, `stddev_over_time` 5m at 15s, plain Go | 249 | 104 |
| **Extremes by a queue of two stacks,** in place of their slider and their fold | `memory`, `max_over_time` 15m at 15s, AVX2; AVX-512 | 110; 25 | 10; 8 |
| **Decode between close edges,** as AVX-512 already did | `cpu`, `rate` 2m at 15s, plain Go; AVX2 | 50; 30 | 13; 6 |
| **Levels:** find where the value changes from the bit planes, and count samples by the ranks of a window's edges | `changes(up)` on `medium`, AVX-512, ms a query | 186 | 62 |
| **Native histograms:** tighter loops over buckets, varints and times | `BenchmarkHistogramRate/60s/padded`, plain Go; AVX-512 | 779; 271 | 443; 269 |
| A sliding regression's sums in one vector (`4daa9e3`, then removed) | `memory`, `predict_linear` 6h at 10m, best of four | 180 | 164 |
| Not built: sums that start from a large power of two, which take four operations for seven | `deriv`, plain Go | | two thirds, estimated |

## Choice

All that is bold. Each gives the bits that it replaces. Levels serve `changes`, and sums and means of whole numbers or of one constant, when a step has
four minutes of samples or more. They give up within a frame on a series that changes often.

The index does not say whether a series has whole numbers. One of under 0.3 bytes a sample is priced as levels, plus a sixteenth of the fold. So the price of
a day's mean of `up` is still 2 to 5 times too high, and that of a mean of fractions that seldom change is up to 16 times too low, by estimate.

An exact regression over long, overlapping windows still loses: 0.38 of VictoriaMetrics's speed in plain Go, and 0.87 with AVX2. Prometheus rounds each term
against its own window's origin, so windows can share nothing but the sum of the values.

## What failed

- The sliding regression's assembly gained a tenth, which does not pay for it. So `predict_linear[1h]` is no cheaper with AVX-512.
- The first rule for decoding between edges, up to 10 slots a value for wide frames, made a subquery of CPU rates a fifth to a third slower in plain Go. Decimals cost a division a slot. It is now 6.

## Wrong guesses

- We expected the wild panels to be the dear ones. On `medium` with AVX-512, none that reads no request counter took over 260 ms, where a rate of all requests took a second or more.
- We expected time in `and`, `unless`, joins and exact sums. None had over 8% of its panel. Gauges spend theirs fetching values, and finding each series in each block.
- The work on native histograms shows in plain Go's benchmark, and not in a whole query, whose profile is flat.
