# Encode faster, and keep merging in twos

## Problem, and how we knew

With [heads of 64 samples](871-pack-64-samples-into-the-head.md), merges and cells were two thirds of what `BenchmarkDay` counts. `chunk.Encode` was 45% of all of it, in seven scalar passes over each sample, and cells were 28%.

## Options

**Merge more blocks at once.** Each row is one run of `BenchmarkDay`, with the old encoder, on shared cores. Times varied by a sixth from one run to the next, so the counts say more. The rows differ only in the two constants of `worthMerging` and `shortWith`, and were not committed.

| Blocks merged at once | Blocks, on average | Bytes written a sample | Flushes, merges and cells, ns | The last hour, six hours and a day, ns a series |
| --- | --- | --- | --- | --- |
| **Two** | 3.0 | 10.1 | 139 | 2,564; 6,303; 10,878 |
| Three | 4.0 | 8.4 | 110 | 2,617; 6,320; 11,074 |
| Four | 4.7 | 8.6 | 104 | 2,559; 6,418; 11,061 |
| Ten | 8.6 | 6.1 | 79 | 2,813; 7,055; 12,865 |

These reads included gauges, which make up most of their time. For counters, which take 1,500 to 3,000 ns, the same extra blocks weigh more.

**Make each pass cheaper.** AVX-512 twins of six loops: regular times, stale markers, rising values, sorted integers, scaling, and a frame's bit planes. They took flushes from 38 ns to 28, in one pair of runs.
Tables of cells now find a stretch without drops once, guess that a cell has as many samples as the last, and know a gauge as soon as it has dropped often enough for the table's length. Merges and cells went from 63 ns to 57 for that, in separate runs.

## Choice

The cheaper passes, which cost reads nothing. A checksum over 6,000 random series' chunks and tables is the same for the old encoder and the new.

Merges stay in twos. Four at once would save a quarter of what is left, about 20 ns a copy, or 4% of a sample's whole cost. It would add 1.7 blocks to reads of hours, and reads are the larger part of a busy store's work.
A cluster that is written far more than it is read would reopen this.

Processors without AVX-512 run the portable loops, and keep the gain of the long head.

## Wrong guesses

We expected merging four at once to halve the cost. But a day has only 90 flushes, its last merge and its cells are the same either way, and blocks of uneven sizes are merged early.
