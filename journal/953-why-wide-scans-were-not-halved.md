# Why the aged flagship was not halved

This goes on from [312](312-read-a-counters-tables-as-one.md). **No aim here was met.**

## The aims

Half the CPU for the uncached flagship on an aged fleet. A third for `[7m]` and for unaligned ranges, which read chunks. A month at a step of an hour for the price of a week.

## Where the time goes

These are shares of one store's CPU in `BenchmarkPanels`, with AVX2, on a busy Zen 5. The profiles with AVX-512 are much the same, but that fetching from chunks takes 20%.

| | Flagship | `[7m]` | Month at 1 h |
| --- | --- | --- | --- |
| µs for a series | 1.6 | 6.9 | 1.6 |
| Finding the series, and copying and verifying its bytes | 27% | 22% | 32% |
| The kernel | 51% | 71% | 56% |
| of which unpacking values | 15% | 35% | 21% |
| The exact sum | 12% | 3% | 5% |
| Selecting, and all else | 10% | 4% | 7% |

So each aim needs a kernel that costs nothing: the rest is 49% of the flagship, and 29% of `[7m]`. In the flagship no function has over a tenth.

A series of the month costs what one of the week does, since both live about two days, and most of the cost is for each series. The month has 3.5 times as many. Cells of an hour could save about a quarter.

## What we tried

Both builds ran at once on one core, once. Equal builds then differ by up to 0.04.

| Tried | Panel | AVX-512 | AVX2 | Kept |
| --- | --- | --- | --- | --- |
| Delete the Seeker's prefetching, which dated from before chunks were copied to verify them | `[7m]` | 0.96 | 0.99 | Yes |
| With AVX2, unpack a run's frames once for both edges, in one loop, and count two planes where a run has no more | `[7m]` | | 0.95 | Yes |
| Lay a punctual series on a strip at any step, so that no edge is located and all windows share one factor | `[7m]` | 0.97 | 0.97 | No |
| That, and decode one slot in eight where the step allows | `[7m]` | | 1.02 | No. It is in "Lay punctual series on a strip at long steps too", and went in the next commit |
| Divide by the step with a multiplication, where the profile had 3% | Flagship; month | 1.00; 0.98 | | No. It was four lines, and was not committed |

**Wrong guess.** We expected the strip to save the quarter that locating and extrapolating take. Its decoding of whole frames and its lists of failed scrapes took that back.

## What is left

These are estimates from the profiles, and none was built.

| Design | Would leave | Why not yet |
| --- | --- | --- |
| Reuse the factors of the series before, if it has the same target. With windows it now mostly has | 0.9 of the flagship | It must compare three columns, and a second way through the lows |
| Count each window's differences in the planes, without forming its two values | 0.65 to 0.7 of `[7m]` | Two more kernels in assembly, for punctual counters of whole numbers alone |
| Cells of a minute | About 0.4 of `[7m]` | Over half as many bytes again on disk, and nothing for unaligned ranges |

Only reading fewer series would halve a wide week. That means sums that are stored for groups of series, which the query nodes' cache already is.

## Beside VictoriaMetrics 1.151

One run of `fanout-lab cost --peers`, of 0.4.0-pre before these changes, was stopped after 176 of the shapes that the peer answers: the scans, and none of the smallest. Its CPU over ours was 13.8, and its wall time 9.0, on four shared cores.
A later run of 34 small shapes gave 9.7 for the newest step, 0.30 for one series and 0.26 for look-ups. So the aim of 15 over all shapes is missed, and so is that of 0.9 for each.

In a profile that gives each shape of floats the same time, scans are 57% and no kernel has over 3%. The rest is messages, polls and waking threads. Two small things were worth mending:

| Change | Share of its query's CPU that it removes, by the profile |
| --- | --- |
| A bare range of floats, such as `x[1h]`, is the answer as it was fetched, and no longer passes through Prometheus's engine | 17% |
| `sum_over_time` looks for the least value only once a window slides | 19%, with windows of 10 minutes over fractions |

A reply of over 4 MiB spends a third of its query's CPU on the way through the disk.
