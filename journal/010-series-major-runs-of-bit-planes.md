# Store each series as seekable runs, with differences in bit planes

## Problem, and how we knew

At `baseline`, with Prometheus's XOR chunks and its engine, the uncached flagship on `medium` cost 2,187 ns of CPU a
point, and `http_requests_total` took 1.39 bytes a sample. A rate needs only a window's two ends and its resets, but an
XOR chunk must be decoded from its start. The layout had to find any sample in constant time, at about half a byte.

## Options

All on one core of a shared AMD EPYC (Zen 5) that other work kept busy; its speed wandered by half within minutes, so
trust ratios more than figures. The data is a 300th of `standin`'s request counters, as one shard has them: 11,331
series over 7 days, in mapped files, with their jitter, stale markers, resets and churn.

- **Runs:** series-major. A chunk is one series' day, on a grid of scrape slots (`docs/formats.md`).
- **Tiles:** time-major. A row is one scrape of every series, 128 rows a tile, each series a fixed bit field against a line.

Both gave the same bits. Nanoseconds a point of `rate`, least to greatest of five runs. Both are in commit 8296f96:
`go test ./internal/kernel -run none -bench Layouts -benchtime 2x -count 5`.

| | Runs | Tiles |
| --- | --- | --- |
| Bytes a sample | **0.495** | 0.964 |
| All series, `[5m]`, 10-minute step | **10 to 15** | 48 to 77 |
| `[1h]` | **10 to 14** | 656 to 805 |
| An unaligned start and a step of 601 s | **14 to 15** | 61 to 83 |
| 20 series | **13 to 20** | 95 to 135 |
| All series, cold page cache (wall time) | **21 to 24** | 74 to 121 |
| 20 series, cold page cache (wall time) | **1,900 to 2,200** | 13,600 to 16,000 |
| Lines | 1,600, for any series and every reader | under 200, for integer counters at 15 s and `rate` only |

The contest is not level. Both extrapolate with the same AVX-512, but only runs fetch their values with it; in plain Go,
runs take 37 to 59 ns on similar data. Tiles read a whole window when it has a hole, which is what ruins `[1h]`, and could
be mended. What cannot be mended is that a narrow query touches every row, and that a row cannot hold differences.

How a run holds its integers, in bits a sample on one day of such counters. Timestamps and run headers add 0.75 to each.

| Encoding | Values | Frame headers | In all | |
| --- | --- | --- | --- | --- |
| Residuals against a line, frames of 128 | 4.47 | 0.5 | 5.76 | built: commit 0b72f77 |
| The same, frames of 32 | 3.12 | about 1 | about 4.9 | counted, not built |
| **Differences in bit planes, frames of 64** | 2.94 | 0.3 | **4.01** | built: commit 811dd6b |
| The entropy of each series' differences | 2.30 | | | cannot seek |

## Choice

Runs of bit planes. Differences are small but normally must be added up from the start; turned on their side, the sum of
any prefix is a population count for each plane, and one AVX-512 instruction counts eight planes. So the smaller encoding
is also no slower to seek. One encoding serves counters, gauges and raw float bits. Encoding takes 9 ns a sample, and
decoding everything 3.6.

It costs this:

- Floats that use their whole mantissa take 4 to 6 bytes a sample, and decode in 10 to 20 ns.
- A counter that rises by the same amount at every scrape pays for that amount's bits, where a line paid nothing.
- A plane is 8 bytes even for the 18 samples of a fresh flush, and opening a run costs as much as several points. That is
  why the newest steps have a [memo](011-fused-kernels-and-a-memo.md).
- Timestamps are kept for each series. Sharding scatters a target's series, so a block has few that could share them.

Many processors without AVX-512 VPOPCNTDQ would reopen it, in favour of an AVX2 or NEON sweep rather than another layout.
[028](028-avx2-twins.md) adds the AVX2 one.

## What failed

- Residuals against a line, at 0.72 bytes a sample. A counter is a random walk, and strays from any line by the square
  root of the frame's length.
- Splitting the sweep into two loops, to shorten its chain of dependent instructions: no gain beyond the noise.

## Wrong guesses

- We expected 0.5 bytes from lines, as an early probe on another generator had given.
- We expected small loops in Go to run at a cycle an item. Inlined into a large function they spilled registers and took
  2 ns; a few are now marked `noinline`.
