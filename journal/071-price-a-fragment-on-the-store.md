# Price a fragment on the store, in CPU time, and send it once

This replaces [015](015-trust-first-then-estimate.md) and the light try of [034](034-try-a-long-range-as-a-light-one.md).

## Problem, and how we knew

Work was counted as series times steps. So `sum(avg_over_time(x[7d]))`, which reads every sample of a week, counted as one point a series: three of
them ran in the rules' lane and took 19 cores for a minute. And only the query node could act on a cost, so it had to find one out first. A new long query went to the stores
four times: with a small allowance, with a larger one, for a count, and for the answer.

## Options

| How a query node learns a cost | Rounds for a new week of the fleet | |
| --- | --- | --- |
| Allowances, then a count (as before) | 4 | |
| Always count first (not built) | 2 | and 2 for every rule |
| **It does not: the store prices the fragment, and queues it by that** | **1** | 2 or more only if the partials are too large for one place |

The price was fitted to the 225 queries of `fanout-lab cost`, whose column *x price* is the stores' CPU time over the price. Six stores on 8 cores, three runs of each shape
(`fanout-lab cost --dir DIR --runs 3`, on the fleet `kinds`). Other work kept the machine's load average between 100 and 270 throughout, and
one shape's time varied by up to a factor of three from one row to the next.

| What the price counts | Geometric mean | Range | Off by over a factor of 3 |
| --- | --- | --- | --- |
| Series, steps, and samples for the functions that read them all | 3.88 | 0.21 to 513 | 127 |
| And chunks' bytes, native histograms, short and long windows, expensive operators | 1.25 | 0.07 to 6.5 | 11 |
| And the partial's groups (`6b34b05`) | 1.04 | 0.33 to 3.8 | 4 |
| **With more expensive groups (`e928f70`)** | **1.07** | **0.35 to 5.2** | **6** |

Three shapes were off in both of the last two runs, by 3.0 to 3.8: two with hundreds of groups, and `start_timestamp`, which reads nothing. The others were off in one run only.

## Choice

One figure, in seconds of one core, from the series that are selected, the index entries of 16 of them in each shard, and a table of operators. It orders [the queue](072-one-fair-queue-on-each-store.md),
counts against `--max-query-cpu`, and shows in `explain` and `stats`. A unit of time can be checked against a clock, as points could not.

A fragment carries a *cap*, which is each shard's share of the budgets. A store that finds it over the cap answers with its size, and the sizes of all stores say
whether to refuse the query, send it again with more room, or cut it into tasks. So a stage that many stores would answer at length is now cut, where it used to go in waves.

**It costs** a table that must follow the kernels. It is of one kind of processor, too. The queue corrects for an error that all reads share, and a price that is far too low buys
no more than three times its worth; but a budget in seconds is only as good as the table. Look-ups are priced by the series that the index may match, and the lab does not check that.

Two things are left of the old way. `explain`, and a shuffle that needs the size of a second selector, still ask for a size alone. And inside `query/root`, a stage that is too large
still reaches the operator that can cut it as an error.

## Wrong guesses

- That a rate costs by its steps. At a step of 10 minutes, a counter with nine decimals took four times as long as one of small integers. The bytes of the chunks predict that, and the index has them.
- That groups are free. Each worker keeps its own partial, so 500 groups of 720 steps cost more than the 1,200 series that went into them.
