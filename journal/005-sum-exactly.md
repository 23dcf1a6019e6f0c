# Sum exactly, so that order cannot reach the result

## Problem, and how we knew

A query over a past window must return the same bytes from any replica, cached or not. Float addition is not
associative, and the order of a sum's terms changes with the replica (series ids, block layout), with which shards
share a store, with hedging and with the shape of the merge tree. Plain floats are also wrong, and not only
unrepeatable: `1e100 + 2 - 1e100` over three shards gives 0, where Prometheus gives 2.

## Options

Adding rows of 1,008 steps, like those of `rate()`, on one core of a shared AMD EPYC; three runs each. Both candidates
and their comparison are in commit f49ddec: `go test ./internal/partial -run Candidates -v -bench Candidates`.

| Option | ns a point | Bytes a cell | Needs a fixed order |
| --- | --- | --- | --- |
| Plain floats | not measured | 8 | yes, and is wrong when terms cancel |
| Prometheus's compensated pairs, with its own `kahansum.Inc` | 6.6 to 8.1 | 16 | yes |
| Exact: two floats and a rare spill, plain Go | 4.0 to 4.6 | 16 | no |
| **The same with AVX2** | **0.8 to 1.0** | 16 | no |

The same 300 series dealt to 30 shards in two orders, 20,000 cells:

| Values | Compensated cells that differ | Exact cells that differ | Cells that spill |
| --- | --- | --- | --- |
| rates over four decades | 0 | 0 | 0 |
| spread over 30 octaves | 0 | 0 | 0 |
| spread over 100 octaves | 0 | 0 | all |
| terms that cancel, 1e9 times the rest | 0 | 0 | 99% |
| terms that cancel, 1e15 times the rest | 11,130 | 0 | all |

## Choice

The exact sum. Each addition's rounding error goes from the high float to the low one, and what that cannot hold goes
to a `big.Float` on the side. Only the true sum is ever read, rounded once. Nothing else in Fanout then has to care
about order: a store folds all its shards into one partial, and partials merge as they arrive.

The same sums carry the rest. `avg` divides the exact sum, so overflow needs no second mode. `stddev` keeps exact sums
of values and squares, so the textbook formula loses nothing. Native histograms keep exact sums for each bucket layout,
and reconcile layouts once, at the end.

It costs twice the bytes of plain floats on the wire (194 KB for 12 groups of 1,008 steps, merged in 58 µs), and a
slow path: a cell that spills takes about a kilobyte and a `big.Float` addition for each term. Real data that spills
in bulk would reopen this, in favour of a third float.

## What failed

Nothing that was built. A compensated loop in AVX2 was not tried: it would do about half the arithmetic, but the sum is
already a small part of a scan.

## Wrong guesses

- We expected compensated pairs to differ in the last bit now and then on ordinary data. They never did: while two
  floats hold the sum, they are exact too. They fail only where they would have to spill, and then silently. The exact
  sum is in effect the same pair with a check.
- We expected exactness to cost speed. Even in plain Go, the loop with twice the arithmetic and no comparison of
  magnitudes was the faster one.
