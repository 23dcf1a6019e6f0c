# Keep the samples around every fifth minute in a table beside the chunks

## Problem, and how we knew

A new week-long rate sets the tail of the main benchmark, and a cold start is thousands of them. A profile of the flagship showed a scan that is bound by
instructions: locating two edges for each step, and fetching their values out of bit planes ([061](061-locate-then-fetch.md)). Dashboards ask for the same edges
again and again: their long steps are multiples of 5 minutes, and their windows are 5 minutes, or the step and one scrape (`$__rate_interval`).

## Options

| Option | Bytes a sample on `medium` | Verdict |
| --- | --- | --- |
| Nothing | 0.79 | |
| Each cell's rise, in a table for each kind of window: a prototype, in memory | 0.19 more for the counters that it covered | A third of the CPU for `[5m]`, but two thirds for `[10m15s]`: it went back to the chunks at resets, at a series' ends and for late scrapes. Whole numbers only |
| Cells as the chunk's own index, with frames that start at boundaries: not built | Less than a table, since anchors would go | A scan would still read every page of the chunks, and open every run. Frames would vary in length, so every decoder would change |
| **The samples on either side of each boundary, in a section of their own** | **0.92** | Below |

CPU of all processes for uncached queries of 7 days on `medium`, in ms: medians of runs that alternate between `4b2dc28` and this change, with the same bytes in every answer.
The machine was an AMD EPYC (Zen 5) with a load average of over 100, so single runs spread by a quarter. Other changes since `4b2dc28` are in the second column too.

| Query | `4b2dc28` | With tables | Share | Runs |
| --- | --- | --- | --- | --- |
| Flagship | 1,142 | 508 | 0.45 | 21 |
| `[10m15s]` | 1,272 | 631 | 0.50 | 21 |
| The two with AVX2 alone | 4,537 | 2,008 | 0.44 | 5 |
| The two in plain Go | 9,571 | 2,471 | 0.26 | 5 |
| `[15m15s]` at 15 minutes | 1,107 | 583 | 0.53 | 7 |
| The same for one region | 149 | 100 | 0.67 | 7 |
| `[20m15s]` at 20 minutes | 1,289 | 506 | 0.39 | 7 |
| A classic histogram's quantile | 251 | 134 | 0.53 | 7 |
| Counters with fractions | 150 | 70 | 0.47 | 7 |
| A step of 613 s, which reads chunks | 1,383 | 1,460 | 1.06 | 7 |

`fanout-lab cost --beside`, which runs one build and then the other, gave 0.50, 0.62 and 0.41 for the first two together.

From a cold page cache, one run each: the flagship reads 516 MB where it read 2,146, `[10m15s]` reads 711, and one region 364 where it read 549. A query that reads chunks reads what it did.

## Choice

A table has values, and not rises, so a window of any width is two loads. It ends at a reset or a long gap, just as it does at midnight. So one function, which puts a window
together from several tables and the chunks after them, serves resets, births, deaths and the newest hours, and no chunk is opened for them. [The format](../docs/internals/formats.md) has the rest.

A failed scrape inside a cell costs nothing. The count of samples only decides whether an edge is over 1.1 gaps from its sample, so an upper bound nearly always gives the same bits.

It costs 16% more disk on `medium`, which would take `standin` from 78 GB to about 91. Deriving tables takes 2.2 ns a sample where encoding a chunk takes 9.4, and only for chunks of an hour or more.
Seeding `medium` took 100 to 118 s of user CPU in three runs, where it took 101 in one.

A series is read from its chunks, from some chunk on, if that one has no tables, if a late sample overlaps it until the next compaction, or if the window's lead takes in two of its samples.
The last befalls half of the series that are scraped every 10 s, if Grafana believes that it is 15. Keeping a third sample at each boundary would mend that.

## What failed

- **Gathering with AVX2** was slower than plain Go: 3.7 ns a point against 3.3. Eight packed items take whole bytes, so one byte shuffle of AVX-512 serves a whole table: 1.5 ns.
- **Always-late series in scalar Go** took 12 to 35 ns a point, more than from their chunks, however the loop was cut up. In AVX-512 they take 6.
- **Prefetching one table ahead**, and not a batch at once, was 5 to 14% slower.
- **`rate(x[1d])` at 10 minutes** became 3 to 4.5 times slower, since every window has a midnight. Windows of over an hour and over four steps now read chunks; at that limit the two ways are about even.

## Wrong guesses

We expected the loop over punctual windows to be most of what is left. It is 6%. The rest is spread thinly over opening tables, midnights, late scrapes and adding rows.

[221](221-keep-tables-of-cells-in-files-that-span-days.md) replaced these tables.
