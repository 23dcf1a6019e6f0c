# Plant hooks in the trees that the engine gets whole, and raise every rival annotation

## Problem, and how we knew

Two places let the order of series through, and the docs admitted both.

- A few corners go to Prometheus's engine whole ([journal 006](006-one-operator-at-a-time.md)). It passes series through maps,
  so `info(topk(1, x offset 1m * 0))` picked another series on each run. That breaks promise 3.
- A binary operator raises only the last annotation of each step. Every batch on every shard had its own last, so we gave
  several where Prometheus gives one, and which ones depended on the batches.

## Options

| For whole trees | | |
| --- | --- | --- |
| Copy each quirk into the planner | six kinds, one of which rounds durations unevenly | not built |
| Replay each operand, sorted, through a selector | `info` takes its time from the selectors below it, and a replay loses the flag that says a name was dropped | not built |
| **Plant function calls round each aggregation, and swap in our own samples** | the aggregation runs twice | built |

| For annotations | | |
| --- | --- | --- |
| Keep the least of the batches' last ones | valid, but it depends on the batches | not built |
| Doubt, and run the operator at the root | gathers every row for the sake of an info | only inside a subquery |
| **Run one example of each kind of pair, and keep the least text** | only at steps that raised something | built |

## Choice

The hooks leave times, errors and annotations to the engine, and take the values from `partial`, which no order reaches. The
fuzzer now sends one query in twelve down this path, mixes sample types in one join in twelve, and requires equal annotations
from its two clusters, but for two places, which were [closed later](#later). A `histogram_quantile` inside another now
goes whole too, which gives it Prometheus's count of repairs.

One order is left, by reading the engine: when it merges two series that got equal labels, it keeps the dropped-name flag of
whichever came first. That shows only if one had the flag and the other not, and `last_over_time` of a subquery then meets a
type or unit that was put back. The fuzzer has not drawn it.

## Wrong guesses

We expected only operators between two vectors to have rivals. The fuzzer found `1 </ x`, which fails on floats and on
histograms in different words.

## Later

That last order was real: two hand-written queries gave `{}` on one run and `{__type__="gauge"}` on the next. It, and the two places
where annotations could vary, are closed, and the fuzzer excuses none of them.

- At an instant the engine keeps the order of series. So in a whole tree a hook now runs each binary operator, sum and
  `label_replace` as an instant query for each sorted step. These corners pay for it, and nothing else does: for 1,000 series at
  501 steps, in one run on a shared core, a sum of a division went from 0.8 s to 3.1 s, and a `label_replace` from 0.06 s to 1.0 s.
- If the partitions of a stage raise rivals inside a subquery, the stage runs in one piece, and may then meet a budget. Carrying each
  inner step in the annotation would have kept the pieces, at inner times outer steps of memory; it was not built.
- Dividing custom buckets by zero leaves NaN as their zero count, on which `count_values` panics unless an operator has copied the
  histogram. We copied in three places where Prometheus does not, and answered. The test for that showed the reverse as well: our `sum`
  kept the NaN, and failed where Prometheus answers.
