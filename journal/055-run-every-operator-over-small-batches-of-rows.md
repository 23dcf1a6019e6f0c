# Run every operator over small batches of rows, at both ends

This replaces the two paths of [011](011-fused-kernels-and-a-memo.md), and the memo and the settled partials of that entry and of
[027](027-keep-what-is-settled.md).

## Problem, and how we knew

A store had two ways to run a fragment. The fused scan took a range function, operators with scalars and one join. For anything else, or on
meeting one histogram or a second metric name, it failed with `errUnfit`, and the fragment began again in batches, with one run of Prometheus's engine
for each operator. `sum(abs(delta(x[5m])))` so took ten times the CPU of `max(delta(x[5m]))`. The query node had a third copy of some operators.

## Options

| Option | Result |
| --- | --- |
| Add stages to the fused scan | not tried: it has one row at a time, so `a / b` and `histogram_quantile` do not fit, and there would still be a cliff |
| Thanos's promql-engine | not tried: it goes step by step over all series, where chunks and kernels go series by series |
| One set of operators, with batches of 65,536 points as before | geometric mean of seven shapes with cheap operators: 34.6 ms of CPU |
| **The same, with batches of 1,024 points** | 18.0 ms. Each worker allocates a batch's rows for each operator, and large ones leave the cache |

The commit before 1722b97 and that commit, in turn, on six stores. Both have the new range kernels. The machine was several times overloaded, so one shape
varies by a third from run to run; the ratios are of geometric means.

    fanout-lab cost --dir BEFORE --beside AFTER --runs 3

| Shapes | CPU before, ms | After, as a share of that |
| --- | --- | --- |
| value and label functions (29) | 224 | 0.14 |
| subqueries (7) | 314 | 0.17 |
| binary operators (28) | 114 | 0.38 |
| range functions with long windows (25) | 53 | 0.58 |
| sums of rates (27), which were fused | 35 | 1.06; 0.94 in a second run of 13 of them |

## Choice

A row has its floats, the span of steps outside which it is empty, a *unit* and a *class*.

- **A unit** is the series whose hashed labels are equal. Whatever is right on a shard is right on a unit, so matching looks at one unit at a time. Which series
  are a unit is kept with the selection, and a fragment with one selector and one metric name needs no such table. On the query node all rows are one unit.
- **A class** is the series that agree on the labels that the fragment can look at. An operator works out labels once for a class, so `label_replace` costs
  what `sum by` does. An error's message needs all labels, so a batch that fails runs again with them.
- **No operator modifies its input.** So the query node gives its cached tables to operators as they are, and equal selectors of a shared pass have one row.
- **What no kernel takes** goes to Prometheus's code for that function, one window at a time, for that series and those steps alone.

It costs about 3,000 lines that restate Prometheus's operators, which the fuzzer must hold to every new version. The flagship did not get faster by this
change, since it runs the same kernel and the same sum as before. Without the memo, a dashboard's refresh scans its newest steps again.

## What failed

- A join with an info metric, whose values are all 1, passed its input's floats on with a narrower span. A later operator blanked the steps outside that span, in a row
  that the cache also had. Tens of thousands of fuzzed queries missed it, and reading the code found it. `testdata/found` has the case.
- Reporting the first group with a duplicate, and not the first step, was valid. But it made half as many more of the fuzzer's queries need another order of series,
  and the fuzzer counts those.

## Wrong guesses

We expected a row at a time to be the simplest batch. For the newest step a row is one float, and reading across many series is what pays, so rows carry their unit.
