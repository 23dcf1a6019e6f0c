# Leave the smallest queries behind one process's, since their messages alone cost more

This goes on from [374](374-what-the-smallest-queries-cost.md).

## Problem, and how we knew

In [327](327-compare-every-shape-with-peers.md), single series, look-ups and queries that are left to Prometheus's engine took three to four times the peer's CPU. **They still do.**

Figures are ms of CPU in all processes, on `kinds` with six stores and three cores of a busy Zen 5. The builds ran side by side, and each request went to each, in random order.
A range is of three runs' medians. Each includes the millisecond after the reply. All builds gave the same bytes.

## The floor

We wrote a Go server that answers HTTP with 300 bytes, after exchanging as many with some processes that only echo.

| | Bare | Fanout: one series, now | Fanout: `/labels` |
| --- | --- | --- | --- |
| No exchange, as in a single node | 0.29-0.38 | | |
| Two, as for a fragment | 0.63-0.78 | 2.2-2.5 | 2.5-2.9 |
| Six and then two, as with the round of polls | 1.33-1.68 | 5.4-6.0 | 5.2-6.4 |

VictoriaMetrics takes 0.4 ms to look up one series. So a cluster that did no work would lose that shape by three times, and by over a half without the round.

We are nearly four times above that floor. In `perf`, 43% of the query is inside system calls, and Go's monitor thread and scheduler take a sixth each, those calls included.
Answering polls takes 16%, the stores' scans 6%, and the query node's evaluation 5%. In `/labels`, the index is 10%.

The round is paid by a client that has the node to itself. With 16 clients at once, the CPU for each uncached request was:

| | Fanout | VictoriaMetrics |
| --- | --- | --- |
| One series, now | 0.78-1.10 | 0.27-0.33 |
| Its 12 hours | 0.94-1.03 | 0.51-0.58 |
| `/labels` | 1.12-1.44 | 0.18-0.25 |
| `/series`, of 400 | 2.59-2.72 | 1.36-1.54 |

## Fewer wake-ups: what failed

Each row includes those above it. The shares are for both of the requests above.

| Tried | Share of the CPU | Why it is not kept |
| --- | --- | --- |
| A fragment that need not wait leaves without the batch's timer (`3f2f29e0`) | 0.99-1.02 | No gain |
| A caller writes its own frame | 0.95-1.02 | It would block on a paused store. A sketch, not committed |
| Links use raw system calls, which do not wake Go's monitor | 0.91-0.95 | While that sleeps, nothing preempts a scan for a ping. Likewise |
| No round if the window is behind the seal | Not built | `fanout-lab cost` asks about yesterday, so its figures would halve. Dashboards ask about now, and would gain nothing |

**Wrong guess.** At first each build had a fixed place in the turn, and each of the first two rows seemed to save 3 to 5%. In random order that was gone.

## What was kept

| Change | Query | Before | After |
| --- | --- | --- | --- |
| `sort_by_label` compares without a regular expression | 83 series, by `instance` | 10.2-10.7 | 6.9-7.7 |
| Pricing resolves a look-up's matchers once, not three times | A label's values, for a list of 50 instances | 9.3-9.6 | 8.6-8.9 |
| Raw floats are encoded in place, decoded into a list of their size, and sought in one loop | `info(x - x @ end())` over three days | 397-429 | 351-371 |
| | `x[3h]` of 83 series | 22.7-27.2 | 24.2-26.1 |
| A report's timelines are allocated at once | One series | 5.4-5.8 | 5.4-5.6 |

## What is left to the engine

Such a query costs what the engine does, and the fetch besides, so it cannot beat that engine. In the profile of the three days, the engine's own work is 44%.
The stores' encoding is 13% and the decoding 9%. So even fetching only the samples that steps see would leave it behind. That was not built.

We could plan `info` over an `@`. That would take both of these shapes from the engine, and leave its other corners as slow as they are. It would also change the last bits of sums inside the operand, and so need a new evaluator version.
