# Give the sweep and the extrapolation AVX2 twins

Follows [010](010-series-major-runs-of-bit-planes.md), which said that many processors without AVX-512 would reopen it.
[061](061-locate-then-fetch.md) has since split the sweep in two.

## Problem, and how we knew

On 32 cores of AMD Zen 3, which has AVX2 and no AVX-512, the main benchmark's cold cache took from 6 to over 13 minutes to
fill, against 2 with AVX-512. There `rate` ran in plain Go, at 49 ns a point. A profile put about two thirds of that in
the sweep, which finds the samples at each window's edges, and most of the rest in the extrapolation.

## Options

Nanoseconds a point, least to greatest of two to four runs of `go test ./internal/kernel -run none -bench Week/rate`. These are
from one core of a busy EPYC that has AVX-512, turned off with `GODEBUG=cpu.avx512f=off`, so trust the ratios.

| | `[5m]` | Unaligned, step of 601 s |
| --- | --- | --- |
| Do nothing (f35e75b) | 46 to 55 | 43 to 65 |
| Plain Go: open a frame once for the edges in it (`-tags purego`, which was 49 to 58 and 51 to 58) | 38 to 44 | 46 to 49 |
| That, and a tight loop for steps whose times repeat | 40 to 45 | 43 to 53 |
| AVX2, the sweep in one loop as with AVX-512 | 18 to 20 | 19 to 22 |
| **AVX2, the sweep in three loops** | **14 to 18** | **16 to 18** |
| AVX-512, for comparison | 9 to 13 | 10 to 14 |
| Scalar assembly with POPCNT: not built, estimated from a count of instructions | about 16 | |

On the Zen 3 itself, idle, in three alternating runs with `-benchtime 3x`:

| | `[5m]` | Unaligned | A plain selector |
| --- | --- | --- | --- |
| Before (f35e75b) | 46.6 to 48.6 | 59.2 to 63.5 | 19.6 to 23.0 |
| **After (a0ae3dd)** | **16.1 to 16.7** | **18.3 to 20.0** | **8.6 to 8.9** |

We have not timed the cold fill there again.

## Choice

AVX2 for both, and the plain Go gain for everything else. The sweep turns four planes of four edges on their side, so that a
lane is an edge, and counts bits by looking up nibbles. The weighted counts of four planes fit in a byte, so one instruction
adds them up. It uses no gather and no masked store, which are slow on Zen 3 and, for gathers, on patched Intel processors. AVX2 cannot
convert 64-bit integers, so each half becomes a float exactly and only their sum rounds: the same bits as Go's conversion.

It costs 400 lines of assembly, and a third version of two functions to keep equal. `FuzzSeries` holds both vector sweeps to
the portable one, and `FuzzFuncs` holds every extrapolation to Prometheus, on whatever the processor can run. Many arm64 stores would
reopen it: they still run plain Go, and we have not timed one.

## What failed

- A fast path in Go for punctual scrapes. The extrapolation already kept its divisions from step to step, and the gain was lost in the noise.
- Of four bugs planted in the new code, the fuzzers' seeds missed one: `>` for `>=` where an edge is exactly 1.1 gaps from
  its sample. `TestEdgesAtTheThreshold` now catches it.

## Wrong guesses

- Splitting the sweep had gained nothing with AVX-512. With AVX2, where a loop has more instructions for half as many
  edges, it took a quarter off aligned queries.
- We hoped that plain Go would close most of the gap. It closed about a quarter.

The main benchmark then passed on the Zen 3 (`2252544`, one run): its cold cache filled in under four minutes, where three runs before had taken 6, 8 and over 13.
