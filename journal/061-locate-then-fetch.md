# Locate all edges of a run, then fetch their values or decode between them

Follows [010](010-series-major-runs-of-bit-planes.md) and [028](028-avx2-twins.md).

## Problem, and how we knew

The vector sweep assumed punctual scrapes, and Go mended the rest edge by edge: `rate` took three to six times as long on
jittered or pushed samples. Each hole cost a pass over all windows that held it. Close edges counted the bits of one frame again
and again. Decoding took about 3.6 ns a sample, and opening a run read eleven varints.

## Options

Nanoseconds a point of `rate`, from `go test ./internal/promql/kernel -run none -bench 'Kinds/.*/rate' -benchtime 12x`, before
(59daad6) and after at the same time. The machine was an AMD EPYC with AVX-512 that had four times more work than cores, so trust only large
ratios. The later benchmark also prefetches each chunk's first line, as a store now does.

| Counters | Step 15 s | 1 min | 10 min |
| --- | --- | --- | --- |
| regular | 4.7 → 2.4 | 5.2 → 3.4 | 7.1 → 7.4; in a run of 150 turns, 6.8 → 5.1 |
| jittered | 16.4 → 5.4 | 23.9 → 6.1 | 33.1 → 15.3 |
| churned | 5.0 → 2.9 | 6.3 → 3.9 | 12.0 → 6.1 |
| pushed | 25.6 → 3.5 | 25.4 → 4.8 | 38.3 → 12.7 |
| nine decimals | 10.8 → 2.4 | 12.2 → 8.0 | 29.5 → 21.6 |

The flagship's kernel, `-bench Week/5m`, step by step:

| | Before | After |
| --- | --- | --- |
| Lateness and holes in the vector loop; decode where edges are close (02e2eda) | 9.8 | 9.9 |
| And a header of fixed widths, frames unpacked once a run, and shuffles for frames of two planes (9b68522) | 9.6 | 7.2 |
| **And prefetching the parts of a run as it is opened** | 9.4 | 6.7 |
| The same without AVX-512, and with edges located in Go | 18.5 | 21.5 |
| **Without AVX-512, and with edges located by AVX2** | 15.2 | 14.9 |

Whole queries, with all else that changed at the same time, on four busy cores:

| `fanout-lab cost --only` | Before | After |
| --- | --- | --- |
| `'^flagship$'` on `medium`, ns of CPU a point, three medians each, two minutes apart | 23.2, 24.1, 24.0 | 16.3, 15.2, 17.8 |
| `'sums of rates'` on `kinds`, geometric mean of 27, ms of CPU | 54.2 | 33.0 |

The flagship's "before" is 03bc723, the first commit that seeds in order of arrival; it has the kernels of da280d1. The second
row's is da280d1, filled by remote write, where its "after" was seeded.

## Choice

Three short loops in place of one long one. The first finds the slot, time and rank of every edge, and marks the few that it
doubts. The second fetches values: by counting bits if edges are far apart, and otherwise by decoding all between them. The
third, in Go, looks up the doubtful edges. A frame is decoded by turning its planes back into bytes with one shuffle and one
Galois-field instruction, and adding them up with sums of absolute differences.

The header costs 20 bytes more a run: request counters went from 0.553 to 0.559 bytes a sample. The decoder has no AVX2 twin.

We aimed for three times less CPU on sums of rates, and got 1.6. At a step of 1 minute the kernel is now 41% of the
cluster's CPU, and adding rows 4%. At 10 minutes, wide values are bound by memory: two edges in 40 samples touch every cache line.

## What failed

- Passing a hole without a branch; skipping the prefetch for chunks that were fetched ahead; counting bits rather than
  decoding in quiet runs. None gained more than the noise, and none was committed.
- Estimated, not built: describing punctual edges as stretches with one timing each. It should halve the kernel at 15 s, but at
  10 minutes a day's six holes would cut it into more stretches than it saves.
- The first version read the slot before a run, for an edge just after a late first sample, and crashed stores in a fault test.
  The fuzzers' edges seldom fell there. `FuzzEdges` now puts an edge at every millisecond.

## Wrong guesses

- We expected the first step to speed up the flagship. Its loop was waiting on its own chain of instructions, and on memory.
