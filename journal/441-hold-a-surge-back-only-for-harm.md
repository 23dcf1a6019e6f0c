# Hold a surge back only when others are harmed

This undoes [349](349-have-a-flood-rest-between-its-reads.md), and changes [287](287-hold-back-a-surge-by-the-other-tenants-latency.md).

## Problem, and how we knew

P37 says that nothing is refused with room to spare. 349 gave a flood 10 answers a second in place of 107, to save the others 9 ms, and P37 was given an exception ([K19](bug-K19-a-flood-is-refused-while-cores-idle.md)).
Two simulations showed that the window did the same. Each has 30,000 reads that take 2% of the cores.

| The others' reads | Refused |
| --- | --- |
| take 20 ms in place of 5 | 29,732 |
| take 200 ms more once in 20, with or without the surge | 28,420 |

## Options

The figure is the others' p99 beside a flood of 2.5 times the capacity, when they send five reads a second. Its test allows 45 ms.

| Option | Outcome |
| --- | --- |
| Only remove the rests | Not run alone. The window would still close to one place in both cases |
| A probe is slow only over 25 ms, and over 1.25 times the usual p99, not the ninth decile | Nothing is refused in either case. But 290 ms: the window doubled on until a probe was slow |
| The same with 21 ms | 295 ms |
| **25 ms, and once probes take longer than usual, each doubling waits for a new one** | 30 ms |

25 ms is a quarter of the 100 ms that a panel may take, since a query has several stages.

## What it costs

A flood may now slow the others fivefold, where they were very quick. Nothing was measured on a real cluster.
Latency is still only a sign of load: if something else slows the others during a surge, the surge is held back for it.
