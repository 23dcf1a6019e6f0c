# 881: Find the leader once, and prove most merges in one pass

## Problem, and how we knew

A healthy pair's reads should take at most 1.1 times a lone sender's CPU, and with a takeover each day 1.5 times what 0.3.0 does. After [721](721-let-a-copys-table-carry-the-merged-one.md) they took up to 1.9 and 9.5 times.
The machine's speed drifted by a third between two runs, so `BenchmarkPairs` now asks a pair and its *twin* in turn. The twin has the leaders' samples and no sender, as 0.3.0 stored them, but is read by today's code.

## What each step gained

Each figure is the median ratio of CPU in one run, on a busy machine. Ratios moved by about 0.1 between runs. Steps in one row were not measured apart.

| Step | Healthy: week, hour, instant | One scrape in 1,000 fails | Daily takeover: week, hour, instant across one |
| --- | --- | --- | --- |
| Before | 1.47, 1.90, 1.72 | 3.55, 3.19, 2.01 | 2.30, 4.41, 9.55 |
| The selection finds the leader (first column). A single failed scrape keeps a copy even (second). `Quick` (third) | 1.27, 1.52, 1.50 | 1.29, 1.52, 1.50 | 2.40, 2.29, 5.27 |
| No spans are read for a led series. A short window with a takeover looks for no stretches | 1.20, 1.45, 1.40 | | -, 2.36, 3.26 |
| Only one copy carries the merged table | | | 1.92, 2.42, 3.68 |
| The kinship marks twins, and punctual runs and heads are watched undecoded | 1.20, 1.44, 1.27 | | |
| At the end | 1.32, 1.46, 1.26 | 1.30, 1.45, 1.35 | 1.90, 2.10, 2.78 |

On the lab's fleet in heads and small blocks, the last step but one took an instant query from 2.00 to 1.63. Its hour takes 1.5.

**The rule changed for failed scrapes.** A standby's run had to last for one and a half of the leader's intervals, but only while the leader's sample showed. After a marker it depended on the standby's pace, so each failed scrape needed both copies.
The leader's pace now counts through one marker. Senders with equal intervals read as before.

**`Quick`** checks in one pass, over 200 s before the window, that no standby's run lasts and that each takeover is clean. It gives up on stand-ins, births, a target that is down, and samples without a sender.

## On a real cluster

`medium` on three stores and three cores, seeded with `--pairs` and without, both running and being written to. These are the stores' milliseconds of CPU for `sum by (region) (rate())` over 100,000 live series, asked in turn past the caches.

| Pair, lone, ratio | Week | Hour | Instant |
| --- | --- | --- | --- |
| With a merged table that equals the copy's own left out | 776, 367, 2.09 | 229, 134, 1.79 | 94, 47, 1.94 |
| And a series evaluated only over its life | 624, 376, 1.67 | 259, 159, 1.66 | 97, 56, 1.72 |

The second step touches only the week, so the other columns show the noise. The benchmark had hidden both costs, since none of its series begins or ends.

The `week` mix ran once on each, before those two steps, at 100 queries and 30 rules a second for a minute, with no fault. Of 20 answers each, none was wrong.

| | p99, ms: dashboards | Rules | Writes | Slowest new fleet-wide week | Stores' cores | A store's peak MiB |
| --- | --- | --- | --- | --- | --- | --- |
| A lone sender | 23 | 14 | 12 | 1.05 s | 0.27 | 275 |
| Pairs | 37 | 31 | 205 | 2.69 s | 0.44 | 657 |

## What failed, and wrong guesses

- **No merged tables.** With `Quick`, stretches alone seemed enough for a week of daily takeovers. It took 6.5 times the twin, against 2.4, since each takeover reads two whole chunks. That was a switch in the working tree, and was not committed.
- The first profile of the real week showed little merging, and the next one half of its time. The second window began a minute after the history did, so one step had the birth of every series.

## What is left

**Neither aim is met,** but for an instant query that has no takeover in its window. In the profiles the rest is spread out:

- A selection has twice the series, and walks their kinship for every query. Keeping the list of led series would save most of that.
- The two senders' series alternate in blocks, so a scan of the leaders skips half of what it loads. Ordering blocks by sender, or thinning, would end that.
- The leader is read 200 s further back, which suits an interval of a minute. At 15 s, 55 s would do.
- A takeover reads both copies once for their stretches, and again for the steps between. A birth goes through the whole rule.
- A selector's first query on a store builds its kinship, which took about 0.3 s for 335,000 copies.
