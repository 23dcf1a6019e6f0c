# Cut a stage again when memory runs out

## Problem, and how we knew

A model that stressed 0.3.0 got 422 for three aggregations of 250,000 series, on stores of 256 MiB beside a query node of 2 GiB.

| | Query | Cause |
| --- | --- | --- |
| ST3 | `sum by (url)`, with values of 300 bytes | A store lists every group's labels before it compares the fragment with its cap |
| ST4 | `sum by (host) (label_replace(...))` | The index sees one group, and no store can select the series of a derived label |
| ST5 | `quantile by (instance)` | It fitted one task of the query node, and not a store |

All three are one flaw: whether a stage is cut followed from an estimate, and a store's refusal was final.

## Options

None but the last was built.

| Option | Why not |
| --- | --- |
| Stores report their pools, and the estimate counts labels | It changes a message, and the next operator that allocates breaks it again |
| Stores hash the derived label, and keep one partition's rows | Each task evaluates every series, so the cost is the square of the size |
| **Take a refusal for memory as one more reason to cut** | |

## Choice

A refused stage is cut by its groups, as a large one is. Partitions are ranges of a hash, so a refused task is cut into four, and what has been collected stays.
If the groups cannot be selected, the stage is cut by series and its states are merged, as those of shards are. No message to a store changes, so this works beside 0.3.0's stores.

It costs a query that can never fit a few more attempts before its 422. The groups of a derived label must still fit in one query node.

## Wrong guesses

We first ran the finer tasks eight at a time, as others are. Each only just fits a store, so the test that weighs the heap failed. They now run one at a time.

We also cut a join by all labels. That left its build side whole in every task, and that side was what did not fit.
