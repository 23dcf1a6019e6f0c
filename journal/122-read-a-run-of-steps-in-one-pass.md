# Read a short run of steps in one pass over a batch

Follows [067](067-read-few-steps-across-series.md). **A late gap of 4 to 25 steps costs a half to two thirds of what it did. The newest step alone gained little, and has not reached 100 ns a series.**

## Problem, and how we knew

On an ordinary day most scans are of a few recent steps: a rule, the refresh of a cached panel, or the gap that a late sender has touched.
We had measured 350 ns a series for one or two steps, and 1,000 for a gap of ten. Up to four steps went across a batch of series, once for each step, finding
every series again each time. More steps went along each series, where a fifth of the time was one cache miss: `Read` asked the spans whether the series had ended, which the scan had already settled.

## Options

`go test ./internal/store/scan -run - -bench RecentSteps`, in nanoseconds of CPU a series, from a fragment's bytes to its reply's. One region is 20 minutes late. The old and the new program took turns on one core,
**while the machine had a load average of about 150 on 32 cores.** Two processes of one program differed by up to a half, so compare pairs. Old is `0c039ba`, and new is `19e85af`, which also has other work on stores that landed between them.

| `rate(x[5m])` of a whole metric, unless named | Old, three runs | New | AVX2 alone, one run | Plain Go, one run |
| --- | --- | --- | --- | --- |
| The newest step | 137, 186, 130 | 128, 184, 127 | 140 to 133 | 242 to 207 |
| One step, 20 minutes ago | 224, 196, 223 | 192, 174, 180 | 192 to 164 | 330 to 250 |
| The newest 2 of 15 s | 262, 227, 273 | 206, 175, 187 | 218 to 160 | 361 to 301 |
| 2 of 10 minutes, 20 minutes ago | 417, 290, 422 | 273, 197, 285 | 285 to 220 | 516 to 368 |
| 4 of 2 minutes, likewise | 653, 557, 655 | 341, 274, 339 | 535 to 339 | 797 to 543 |
| 10 of 30 s, likewise | 781, 615, 585 | 354, 342, 316 | 657 to 403 | 1,152 to 713 |
| 25 of 15 s, likewise | 735, 623, 600 | 504, 420, 393 | 952 to 505 | 1,068 to 947 |
| The newest 61 of 15 s | 864, 848, 1,007 | 705, 715, 766 | 1,231 to 1,203 | 2,725 to 1,776 |
| The newest 241 of 15 s | 1,267, 1,308, 1,458 | 1,074, 1,105, 1,248 | 2,551 to 2,295 | 7,022 to 6,795 |
| Filtered by status and method, the newest step | 480, 767, 519 | 354, 506, 420 | 518 to 360 | 674 to 570 |
| `changes`, the newest step | 454, 679, 418 | 317, 501, 314 | 514 to 353 | 749 to 562 |
| `predict_linear` over an hour, the newest step | 945, 1,278, 1,394 | 1,532, 1,413, 1,043 | 1,535 to 1,259 | 1,977 to 1,825 |

Real stores are colder. Two clusters of `medium` on 15 stores of 144 MiB shared three cores, each under `day` at 50 a second and 120 rules, with the long families written and a late region.
A patch, not committed, took the thread's CPU time in each scan's morsels, over 100 s after more than two minutes of warming up. This is one run, of `2dac22b` beside `6dbda5f`, and so without the resets below. Neither gave a wrong answer in 57 checks.

| Series on a store | Steps | Old, ns a series | New |
| --- | --- | --- | --- |
| Over 2,000 | 1 | 231 | 181 |
| | 2 | 372 | 256 |
| | 3 to 10 | 612 | 288 |
| 100 to 2,000 | 1 | 788 | 698 |
| | 3 to 10 | 1,102 | 699 |
| Under 100, and 27 on average | 1 | 2,496 | 2,056 |

Smaller choices were switched at random from scan to scan inside one process, which resolves 2 to 4%.

| Part | Without it, a scan takes | Kept |
| --- | --- | --- |
| A counter that resets stays on the path across series | 26 to 37% more, for rules over 6 hours to 3 days, on real stores | yes |
| A whole metric follows the ids of a block or a head, and skips their tables | 4 to 13% more for 1 to 4 steps in the benchmark; about 4% on real stores, but 3% less for smaller scans, which therefore no longer try | yes |
| Steps that lie close together decode their samples once | 1.2 times as long for 4 steps, and 2.6 for 25 | yes |
| Plain runs are read in place | 2 to 14% more, for 1 or 2 steps | yes |
| Summing up to four planes without a branch (`6dbda5f`) | the same | no |
| Touching all entries of a batch first; prefetching all blocks at once; fetching only the header of a chunk that lies inside the window (`826b2d3`) | the same | no |
| A range of entries outside which no id repeats (`826b2d3`) | 2% more | no |

## Choice

`chunk.Ends` holds a few windows of each series, so a batch is located once, and each run and slot is opened once. That serves up to 10 steps, or 32 that are at most 2 minutes apart. At 61 steps the kernel
along each series was clearly quicker. A chunk's runs end at a counter's resets, so a drop between two pieces is noted, and added in time order as that kernel does. The bits are the same.

Where a fragment is one aggregation of one selector, the floats go straight to their groups, and a row gets labels only if it has histograms or raises an annotation.

A head keeps the ids of its reserved slots, which costs 4 bytes a series. A series of native histograms, or a gauge under `rate`, is tried across and then read alone, now for up to 32 steps.

## What is left

A rule's scan is bound by memory. Its few series lie far apart in the tables and the data of each block, and no way of overlapping those misses helped.
Putting a job's series side by side in a block would touch fewer pages; we have not tried it. In a join by instance, about a third of the newest step is work on the labels of each instance.

## Wrong guesses

- We expected locating a batch in stages to make the newest step of a whole metric much cheaper. It gained a fifth on real stores and next to nothing in the benchmark, where its profile is flat.
- We expected the kernels of native histograms and of the functions that decode to matter. Together they were under a twentieth of the scans' time on `day`.
