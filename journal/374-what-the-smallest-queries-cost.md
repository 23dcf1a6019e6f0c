# Keep the round of polls before a small query, though it is most of its cost

[375](375-the-floor-of-a-small-query.md) has the floor, and more options.

## Problem, and how we knew

In [327](327-compare-every-shape-with-peers.md), look-ups and single series took three to four times the CPU of VictoriaMetrics.

A query node that has time to spare polls every store before a read, so that the read has every write that was acknowledged. One client that asks for one series after another pays for a whole round each time.
In a profile of that, the stores spent 34% of their CPU on answering polls and 12% on the fragment. Most of the rest was system calls and wake-ups, of which six calls in eight are the polls'.

## Options

`fanout-lab cost` on `kinds` with six stores and four cores, beside a build that never polls first. These are geometric means, from three runs. All answers were right.

| | CPU, ms | Share without the round |
| --- | --- | --- |
| One series | 1.9-2.1 | 0.40-0.42 |
| Look-ups | 2.9-3.1 | 0.49-0.52 |

The same shapes took 7.5 and 12 ms ten minutes earlier, when the machine was busier. So 327's 5 ms says as much about its machine.

| Option | |
| --- | --- |
| No round | By 327's ratios, both groups would still lose, at about 0.75 and 0.5 of the peer's speed. A read just after a write could miss it |
| Poll only the stores that get the fragment, in the same message | It would save most of the round's calls (estimated). But the pin is chosen from the round, before any fragment leaves. Not built |
| **Keep it** | A busy node already leaves the round out, so it costs only CPU that is spare |

## What else was seen

- Idle work is not the cause: at 0.12 cores it adds about 0.1 ms to such a query. Nor are naps, which need over 12 stores.
- Listing a label's values spent 23% of the stores' CPU on remembering them for later segments. They are now remembered only if a later segment has that label. The gain was not timed.
- Both shapes that are left to Prometheus's engine are `info` over an `@`. They fetch raw samples, and were left as they are.
- A quantile of native histograms spends 28% on finding, copying, verifying and listing whole runs, of which it needs two samples in 40. Verifying only those needs a cursor that copies on demand. Not built.
