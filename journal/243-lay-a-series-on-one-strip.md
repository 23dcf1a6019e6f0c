# Lay a series on one strip, for short steps

## Problem, and how we knew

In the `people` mix, 1% of fragments were 43% of the stores' price. They are first fills of `sum(rate(...))` or `irate` at steps of 15 s to 2 minutes, where no table of cells helps.
Such a scan took 5 to 7 ns a point. The `Seeker` and the extrapolation were 62% of that. For each window they wrote two times, two values, two ranks and two slots, all of 64 bits, and read them back, run by run.
`irate` decoded every sample and searched for each window.

## Roofline

A busy Zen 5 core does about five vector instructions a nanosecond, and copies and verifies 10 GB/s. These are estimates, from counted instructions.

| ns a point | Hour at 15 s | Six hours at 30 s | Day at 2 min |
| --- | --- | --- | --- |
| Copy and verify whole chunks | 0.1 | 0.2 | 0.4 |
| Decode: 30 instructions a frame, or 20 for one slot of four | 0.1 | 0.2 | 0.5 |
| Convert and scale: 8 to 14 for eight points | 0.2 | 0.3 | 0.2 |
| Exact sum: 12 for eight | 0.3 | 0.3 | 0.3 |
| All | 0.7 | 1.0 | 1.4 |
| Measured now, on the whole fragment | 3.5 | 3.1 | 4.2 |

The earlier roofline of 0.3 took a quiet core, and 20 instructions for eight points.

## Choice

`chunk.Pairs` lays all runs of a series and its head on one grid, a *strip*, so that no window has a seam. Then:

- Punctual scrapes at a step that is a multiple of their interval need no times at all, and one factor. Other series get a slot and an age of 32 bits for each edge.
- A run whose integers lie within 31 bits of its base is decoded in 32 bits. At a step of four slots or a multiple, only one slot of four is.
- If each window's first sample is the last of an earlier window, as with `$__rate_interval`, both sides share one list.
- A window is *odd* if it has a hole at an edge, a reset, the series' start or end, or a counter near zero. Those are computed one by one.
- A series with too many odd windows, on no grid, or at over 12 slots a step, goes to the `Seeker` as before. `irate` has no such limit on its step.

It serves `rate`, `increase`, `delta`, `irate`, `idelta` and plain selectors. It costs a second way to find edges, of about 2,000 lines with its assembly. `FuzzPairs` holds each version to Prometheus's bits.

## Figures

All are CPU times on a shared, busy machine, whose speed moved by a factor of two. So the builds ran **at the same time on one core**, which repeated ratios to about 0.03, with a few outliers of 0.15.
Each figure is one such run. None is from a quiet machine or a cluster. *Before* is the same commit with these changes reverted.

    go test ./internal/store/scan -run XXX -bench 'Panels/week|Fresh' -scrapes FILE

| ms for one store, before and after | AVX-512 | AVX2 alone | Plain Go |
| --- | --- | --- | --- |
| Hour at 15 s | 17.0, 12.5 (0.74) | 34.2, 21.9 (0.64) | 54.5, 26.6 (0.49) |
| The same, `irate` | 19.7, 8.1 (0.41) | 28.5, 15.1 (0.53) | 44.1, 32.4 (0.73) |
| Six hours at 30 s | 50.0, 32.7 (0.65) | 111, 54.8 (0.50) | 178, 95.2 (0.53) |
| Day at 2 min | 57.8, 34.1 (0.59) | 140, 94.7 (0.68) | 288, 150 (0.52) |
| Five blocks and a head: an hour | 12.6, 9.9 (0.78) | 32.0, 21.7 (0.68) | 67.4, 35.9 (0.53) |
| three hours | 36.1, 25.4 (0.70) | 64.5, 41.1 (0.64) | 114, 53.2 (0.47) |
| a step of 20 s | 44.3, 32.8 (0.74) | 108, 96.5 (0.89) | 206, 158 (0.77) |
| a step of 1 min | 29.2, 20.4 (0.70) | 59.3, 36.4 (0.61) | 110, 65.9 (0.60) |
| node_exporter: three hours | 74.1, 38.6 (0.52) | 226, 146 (0.64) | 355, 184 (0.52) |
| a step of 20 s | 119, 64.9 (0.55) | 300, 207 (0.69) | 481, 338 (0.70) |
| a step of 1 min | 53.4, 37.7 (0.71) | 133, 94.9 (0.71) | 229, 144 (0.63) |
| `irate` | 98.5, 44.4 (0.45) | 160, 115 (0.72) | 182, 211 (1.16) |

The node_exporter data is 1,500 scrapes of a busy machine, slowed from 1 s to 15 s: its 301 counters that moved, as 50 targets. Nothing was tuned to it before this table.
Its `irate` lost in plain Go, where locating edges took the most. A loop without remainders for evenly spaced edges then brought that to 0.89, three hours to 0.42, and the step of a minute to 0.48.

| Each change over the one before, AVX-512 | Hour | Six hours | Day |
| --- | --- | --- | --- |
| Strips, and decoding in 32 bits | 0.77 | 0.74 | 0.72 |
| One slot of four; shared lists for late series too | 1.01 | 1.08 | 0.94 |
| Prefetch the next series' whole chunk while one is evaluated | 1.02 | 0.95 | 0.92 |
| Dekker's two subtractions in the exact sum, while the sum is the greater term | 0.96 | 0.99 | 0.99 |
| No shuffle for every offset, or every second | 0.94 | 0.96 | 1.00 |
| Verify the lines of a block's tables once for a batch, not in each of five passes | 0.97 | 0.96 | 0.95 |

An unaligned week is at 0.89, from the reader's changes alone. The flagship, a join and a gauge's week are unchanged.

## What failed, and wrong guesses

- **We aimed at well under half, and with AVX-512 reached that only for `irate`.** We had counted only vector instructions. In a profile of the hour after the first change, vector loops were a quarter of the time.
  Laying the strip and the odd windows were about as much, and finding, copying and handing on a series the rest. No function had over 8%.
- An odd window costs about 80 ns, not the 25 that we guessed. A few in each series are a tenth of six hours.
- Strips at steps of 10 minutes gained nothing on a store (1.00 to 1.06), and lost up to 1.8 times on chunks that were not in the cache. They are in "Read rates, irates and selectors from one strip of slots for each series", and went in "Leave long steps to the Seeker".
- Values of over 31 bits, such as nanoseconds of CPU, gained nothing in `rate`'s kernel, only in `irate`'s.
- Aligning the sum's stores by adding the first few values one by one: 1.00 to 1.06. It was five lines, and was not committed.

Not tried: subtracting offsets straight into the row, which might save 5%; AVX2 for lateness and for locating, which would help steps of 20 s; verifying only the part of a chunk that is read.
Going much further needs a batch of series to share one pass of the reader and the operators.

## For a new frame

This decoder relies on these:

- A frame opens without those before it, has a fixed number of slots, and gives all its differences as bytes in a few instructions.
- A hole keeps its slot, and repeats a neighbour's value. At a run's ends that is the nearest sample.
- A reset ends a run, and the header has the last value.

A new frame could give it these:

- **All 64 differences,** the one into the next frame too. A window's change would then be a sum of bytes, with no running total. That total is a chain of nine dependent instructions, and the largest part of decoding.
- A flag that a run fits in 31 bits, and a base for each frame, so that busy byte counters take the narrow path too.
- Holes and late slots by frame, so that a part of a run is read without counting from its start.
- Exceptions kept apart from the planes must be patched in before the running total, so they should be listed by frame.
