# Let Prometheus judge, and ask it again when it disagrees

## Problem, and how we knew

Prometheus's own suite has 2,434 evaluations. Fanout passed all that apply before any of the bugs below was found: they run on
a handful of series, and almost never combine operators. We needed random queries, and a judge for them.

The judge is the hard part. Prometheus has more than one answer for a tie in `topk`, for which of two errors comes first,
and for `floor(avg(x))` when the mean is a last bit from a whole number.

## Options

| Option | What it misses | |
| --- | --- | --- |
| Compare once, and fail on any difference | nothing, but about 3 cases in 1,000 fail wrongly | measured below |
| Never generate ties, `limitk` or rounding under a comparison | the code that breaks ties, where other engines have had bugs | not built |
| Check each aggregation's validity, and feed our result to the rest of Prometheus's query | least of all | not built: it needs a second planner in the test |
| **On a difference, ask Prometheus 200 times more, with series shuffled and last bits nudged** | steps on which Prometheus disagrees with itself | |

## Choice

The last. If any of those answers is ours, the case passes. Otherwise every step on which they all agree must be ours, and
if they all fail, so must we. Separately, and with no excuses, each query must give the same bytes on two clusters that
differ in shards, block layout, time cuts, cache and shuffling.

Commit 4934122, `go test ./internal/eval -run AgainstPrometheus -fuzz.first 40000 -fuzz.worlds 4000`, run in 100 parts on two
cores of a shared machine in 11 minutes. No case failed.

| Verdict | Cases |
| --- | --- |
| the same values and annotations | 725,195 |
| the same, and empty | 164,022 |
| the same error, word for word | 107,919 |
| Prometheus's answer for another order or last bit | 2,128 |
| both fail, with different errors | 482 |
| the same wherever Prometheus agrees with itself | 254 |
| all | 1,000,000 |

The last three rows are the cost: there, a bug could hide. The test fails if the last two grow past one case in 200. The
worlds are small, with some dozens of series and 20 minutes, so limits are lowered to make them take the paths of large data.

The suite also ran once over real processes, at commit 8941cd5: a new cluster of six stores each time it clears its data,
loaded by backfill and asked over HTTP. 2,362 evaluations passed and the 72 excluded ones failed, in 9 minutes. The API does
not give a histogram's schema, so there a histogram passes if its count, sum and buckets are those of Prometheus's own.

### What it found

About 3 million cases ran before that million. Each of these is now in `internal/eval/testdata/found` or
`TestWorldsThatOnceFailed`.

- `count_values` of a custom-bucket histogram divided by zero panicked inside Prometheus's library, on every store that had
  one. Evaluation now survives a panic, as Prometheus's engine does.
- A shuffled query whose join had duplicates scattered without end. Six fuzzers took 90 GB between them before we saw it, so the
  test's cluster now counts fragments.
- In a shuffle, a many-to-many error came back as "try again", and repairs of histograms were miscounted.
- Two answers changed from run to run, both from subexpressions left whole to Prometheus's engine.
- Three annotations had the wrong count or position, or were missing.

### Planted bugs

`go test ./test/planted -plant -v` lays one bug at a time over the source, and runs three tests at their default size.

| Bug | Prometheus's suite | Text cases | Fuzzer |
| --- | --- | --- | --- |
| a replica counts twice | caught | caught | caught |
| averages are averaged | caught | caught | caught |
| a window is cut at a time split | caught | caught | caught |
| shards' evidence is ignored | caught | caught | caught |
| a join on some labels is taken for local | caught | caught | caught |
| the steps between a subquery's windows are skipped | missed | caught | missed |
| a cached annotation keeps another query's position | missed | missed | caught |

After that run we added a text case for the last bug, and errors that only a few steps raise to the fuzzer.

### A second look at the judge

A reviewer planted six more bugs, aimed at what the judge excuses. The three tests together caught them all, but the fuzzer
took any error for another, and checked nothing at a step on which Prometheus disagrees with itself. Now an error must be one
of Prometheus's own, such a step must have the series and the number of series that all its answers share, and the limit on
excuses is one case in 500. The million above ran before this change.

| Bug | Cases of 3,000 that the fuzzer failed, before | After |
| --- | --- | --- |
| a rare error has the wrong text | 0 | 6 |
| `limitk` keeps one too few | 1 | 6 |
| a tie loses both series | 14 | not run again |
| a variance is off by 1e-8 | 25 | not run again |
| a mixed sum does not warn | 5 | not run again |
| a mean is a last bit short | 0: that is within the tolerance, and the other two tests catch it | not run again |

## What failed

Shuffling only the stored series. `limitk(1, a or b)` always takes from `a` in Prometheus, whatever their order, and we take
the least labels. The judge now also shuffles what `topk` and its kin choose from.

## Wrong guesses

- We expected the bugs to be in placement and in time splits. None was. They were in annotations, in error paths, and where we
  had trusted the engine to be deterministic.
- We expected most random queries to test something. Two in five had an empty answer, so the generator now mostly draws again.
