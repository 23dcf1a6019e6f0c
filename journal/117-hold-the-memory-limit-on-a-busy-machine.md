# Reserve a query's nesting, and collect before promised memory passes the limit

This continues [047](047-reserve-before-allocating.md).

## Problem, and how we knew

On a machine with a load average of 50, `TestBoundedSyntax` failed 2 times in about 26: a query node of 96 MiB reached 121 MiB. A probe that read the
runtime's memory classes every 3 ms caught a node at 109 MiB, of which 49 MiB were goroutine stacks and 40 MiB were live. So it was not garbage.
Parsing 3,000 minus signs takes 4.2 MiB, for which 0.8 MiB were reserved. The connection's goroutine then kept its stack, which a collection only halves.

With four copies of the tests and twelve busy loops on eight cores (`GOMAXPROCS=24`), stores passed their limit in `TestBoundedLongLabels` too.

## Options

The rows add up, in this order. Peaks are `RssAnon`, of 96 MiB. Other work kept the machine at a load average of 60 to 160, so the runs are not alike.

| Change | Test | Failed | Highest peak |
| --- | --- | --- | --- |
| None | `Syntax`, without busy loops, read every 2 ms | 1 of 40 | just over 96 MiB |
| Reserve 5 KiB for each level of nesting beyond 16, before parsing. Run such a request on a goroutine of its own | `LongLabels` | 4 of 8 | 101 MiB |
| Count memory outside the heap, and large reservations that may not be allocated yet. Copy labels once less | `LongLabels` | 0 of 16 | 92 MiB |
| Hold back requests of 1/512 of the pool during a forced collection, where it was 1/64 | `LongLabels` | 0 of 12 | 83 MiB |
| | `Syntax`, as in the first row | 0 of 40 | 56 MiB |
| | `TestBounded` | 7 of 8 | 133 MiB |
| Reserve the text of a response's row | all four | 0 of 32 | |

Untried: a lower limit on nesting, which would refuse what Prometheus parses; and counting all that the pool holds as yet to be allocated, which
would force collections for the churn of light queries.

## Choice

All of them. `plan.Depth` bounds the nesting from the tokens, so a wide expression pays nothing for it.

**It costs** one more pass of the lexer for each request, and more forced collections on a node near its limit: about 120 on a store in one run of `TestBoundedLongLabels`.
Neither was timed. A store still reserves for a fragment by its length alone, though it may be nested 1,000 deep.

## What failed

Holding more requests back broke `TestBounded`. A hundred of them waited in the middle of their responses, each with half a megabyte of buffers that nothing
had reserved. They had been safe only because few ran at once.

## Wrong guesses

We expected busy loops to bring the first failure back. It did not come in 88 runs: the peak is brief, and the test reads it every 50 ms.
