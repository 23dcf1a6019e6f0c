# Pick a strip's values by octets, and lay strips at long steps

## Problem, and how we knew

First fills of wide panels set the stores' CPU from cold ([920](920-why-day-fails-on-300-stores.md)). We profiled six stores of an aged `medium` under writes, once for each mix, with AVX2 alone (`GODEBUG=cpu.avx512f=off`) on three shared Xeon cores. A temporary build labelled each fragment.

| Percent of the stores' CPU | Cold `day` | Cold `people` |
| --- | --- | --- |
| Scans of over 128 steps, of 15 to 240 s | 39 | 26 |
| The same, of 5 minutes or more | 21 | 42 |
| Finding a strip's values and times | 20 | 17 |
| of which decoding | 10 | 6 |
| Rates from a Seeker | 4 | 12 |
| Rates from tables | 7 | 7 |
| Finding, copying and verifying series | 14 | 22 |
| A few steps across series | 10 | 5 |
| The exact sum | 6 | 5 |
| Selecting | 6 | 8 |

Only one function had over 5%: the decoder of whole frames, which was a quarter of a scan at steps of 45 and 90 s.

## Roofline

By counted instructions, a point at 90 s with two edges needs about 20 with AVX2: 5 for the octets, 8 to pick, 2 to scale and 5 to sum. It took about 32.
Those loops and the verified copy are now a third of such a scan, so **it is still three times its roofline.** The rest is spent for each series, and no function of it has over 5%.

## What each change gains

An *octet* is eight slots, whose differences are one byte of each plane. AVX2 now adds up whole octets, four planes at once, and counts the bits before each wanted slot. It needs no gather, and replaces the decoder of one slot in eight.

These are shares of one store's CPU in `BenchmarkPanels/steps`, against the build just before. Builds ran in turn, three times, and the least times are compared.

| Change | Gains | Does not |
| --- | --- | --- |
| Octets | 45 s: 0.88; 90 s: 0.86; 165 s: 0.70; `irate` at 2 min: 0.88 | 15 and 30 s want every slot; 2 min: 0.98 |
| Read only the wanted slots' lateness, from eight slots a step on | 165 s: 0.97; `irate` at 15 min: 0.90 | |
| AVX2 for scans of a head's samples and for short decodes; windows that follow are added in place | 21 steps: 0.87; the hour: 0.94 | 30 s: 1.02 |
| Strips at any step of up to 256 whole slots; pushers' edges without a branch | 4 min: 0.63; `[1m]` at 10 min: 0.85; at 1 h: 0.91 | Windows of over four steps stay with the Seeker |

All together, with both builds at once on one core, three times:

| | AVX2 | AVX-512 |
| --- | --- | --- |
| 21 steps of 15 s | 0.81-0.91 | 0.85-0.86 |
| The last hour at 15 s | 0.96-0.98 | 0.96-1.04 |
| 30 s | 1.00-1.02 | |
| 45 s; 90 s | 0.86; 0.83-0.86 | at 90 s, 0.98-1.03 |
| 2 min; 165 s | 0.95-0.96; 0.72-0.76 | at 165 s, 1.00 |
| 4 min | 0.61-0.66 | 0.73-0.75 |
| `[1m]` at 10 min | 0.84-0.86 | 0.90-0.91 |
| `irate` at 2 and 15 min | 0.79-0.85 | at 15 min, 1.00-1.02 |
| An unaligned week | 0.84-0.86 | |
| The flagship | 0.97-1.00 | 1.00-1.01 |

**A whole cluster gained little.** Two ran side by side on three cores, from cold, at 20 queries a second for 30 s. The stores' CPU since their start, new over old, was 1.36, 0.96, 1.00 and 0.99 for `day`, and 0.98 and 0.96 for `people`.
The first hedged 2.5 times as often as its twin, and the third is its seed again, with the folders exchanged. No checked answer was wrong. None of this has run at full size, and it will not by itself meet the targets for a cold start.

## The flagship beside 0.3.0

[905](905-beside-0-3-0-with-windows-on.md) left that open. On `medium` with 30 stores, AVX2 and no writes, it took 0.88, 0.92, 0.92 and 0.97 of 0.3.0's CPU, by `fanout-lab cost --beside`. Each is the median of 15 queries, of one seed. So we found no loss to win back.

## What failed, and wrong guesses

| Tried | Result |
| --- | --- |
| Only the wanted slots' lateness at every step | 1.01 to 1.02 at 15 s, and up to 1.05 at 90 s with AVX-512 |
| Long steps on strips whatever the window | `[6h1m]` took 1.05 to 1.13: each reset makes too many windows odd, and the strip is laid for nothing |
| Prefetching into the second cache, or only 2 KiB of a chunk | 0.99 to 1.05 |
| Scaling eight windows a turn; a multiplication for the tables' division by the step | 0.97 to 1.01. Neither was committed |

- [243](243-lay-a-series-on-one-strip.md) and [953](953-why-wide-scans-were-not-halved.md) found that strips gain nothing at long steps. They do once lateness is read only at the edges, and even with AVX-512.
- We expected the hour to gain from a faster head. But most of it is laying, finding and handing on each series.

Not built: reusing the factors of the series before. Only a fifth of the fleet's series have factors that vary, and their times and factors are about 6% of a scan at these steps.
