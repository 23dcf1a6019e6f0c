# Sum a counter's rises in 32 bits, and what still stands between a scan and its roofline

## Problem, and how we knew

The first reader of the tables of [221](221-keep-tables-of-cells-in-files-that-span-days.md) had one path for all data. It turned the rises into 64-bit values by a running total, and took each window's first from its last.
It halved a gauge's week. **The flagship did not gain at all:** 976 ms against 0.1.0's 990, on four busy cores. All that finding and verifying had lost, the kernel had gained.

The roofline is the greater of two times. A point has 3.7 bytes to copy and verify, at 10 GB/s from memory: 0.37 ns. It takes about 25 vector instructions for eight points, with the exact sum: 0.4 to 0.6 ns.

## Options

CPU of one store's flagship in ms, by `BenchmarkPanels`: 10 million points of 16,700 series. The machine was a busy Zen 5 with AVX-512, on which means moved by a quarter from run to run. So the least time is given too.

| Reader | Mean | Least |
| --- | --- | --- |
| The tables of 118 | 53-72 | 48-61 |
| Values in 64 bits, for all data ("Keep tables of cells as columns") | 69-77 | 48-72 |
| **Rises in 32 bits** for whole numbers, late scrapes timed in vectors, and a header that is read in place | 41-53 | 35 |
| And copying and verifying in one pass, and fetching a batch's entries early | 35-49 | 32-41 |

| Smaller change | By itself |
| --- | --- |
| Copying and verifying in one pass, which chunks share | 28 ns for 832 bytes in the cache, against 115; 203 for 8 KiB, against 380. It needs AVX-512 |
| Running totals for windows of over four cells, in place of a pass for each cell | An aged month at a step of an hour: 265 ms against 353, and 336 against 417 with AVX2. `[1d]` at 10 minutes: 84 against 78 |
| Prefetching the next series' tables | 34 ms against 35: within the noise |

In plain Go the flagship's least time is 116 ms against 177, and its twin's 99 against 109, in one run.

## Choice

Whole numbers add up without rounding, so a window's change is the sum of its cells' rises and of the values before its drops, in any order. That takes 17 instructions for 16 points, where values took 112.
A value is needed only near zero, and the encoder lists those few. The path by values stays for fractions, for large numbers, and for windows that span tables.

## What is left

The flagship takes 3.2 ns a point in a store at best, six times its roofline. No function has over 11% of it:

| Share | Where |
| --- | --- |
| 11% | The exact sum |
| 11% | The vector loops over rises and times |
| 13% | Fetching, copying and verifying tables |
| 10% | Finding them |
| 10% | Three odd windows a series: failed scrapes, values near zero, and ends |
| about 30% | Setting up for each table, of which a series has 2.8, and for each series |
| the rest | Operators, selecting and pricing |

So a scan now pays mostly for each table and each series, in scalar code. An aged month has 230 points for each series that it reads, and stays at about 2 µs for each.
Fewer tables would help most: one for all of today, extended from the last and not derived again. [312](312-read-a-counters-tables-as-one.md) goes on from here.

## Wrong guesses

- We took vector instructions to be nearly free, at 15 a nanosecond. The cores gave about five. The prototype had used 32 bits for that reason.
- We expected each odd window to cost 15 ns. It costs about 100, so a series with one late scrape in 25 is better timed whole.
- We budgeted 200 ns for each table. With finding and verifying it takes over 400.
