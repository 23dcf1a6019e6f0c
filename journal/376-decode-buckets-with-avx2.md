# Decode the buckets of native histograms with AVX2, and go on reading a series whole

## Problem, and how we knew

In [312](312-read-a-counters-tables-as-one.md), a quantile of native histograms gained nothing on a machine with AVX2. Only AVX-512 had vector code for a row of buckets.
Each worker also allocated 8.4 MB for a week, of which 5 MB held one series' copy and its times.

## Options

The query is `histogram_quantile(0.99, sum(rate(x[5m])))`, with `[1m]` at 15 s. The method is that of [375](375-the-floor-of-a-small-query.md), and the bytes were the same.

| | Data | CPU before, ms | After |
| --- | --- | --- | --- |
| **Four buckets at once,** with AVX-512 off | 200 series, 3 hours at 15 s | 129-137 | 79-83 |
| That and the next, likewise | 200 series, 3 days at 10 min | 139-147 | 116-121 |
| Read half a day at a time (`666fd418`), with AVX-512 | The same | 97-106 | 106-110 |
| | The week of `small` | 32.1-39.3 | 29.4-37.0 |
| A day at a time | 200 series, 3 days | 97-106 | 103-111 |
| | The week of `small` | 32.1-39.3 | 29.4-36.4 |

## Choice

AVX2 moves only words of 32 bits across a register, so each lane takes the two words that hold its height. A run with a height of over 32 bits, as counts with fractions have, is left to plain Go.

## What failed

Reading in parts cut the allocation to 3.3 MB, and saved about a fifth in `BenchmarkPanels`. Its least time hardly moved, so that was mostly the collector, which runs far more often there than in a store.
On a cluster it cost many series as much as it saved few, and we removed it.

## What is left

At steps of 10 minutes, copying and verifying runs takes 14%, laying out their columns 11%, decoding rows 11% and summing 10%. No function has over 13%.
At 15 s, decoding is still a quarter. Each row is decoded for two windows, so keeping it would save about an eighth (estimated). That was not built.
