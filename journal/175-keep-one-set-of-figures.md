# Keep one set of figures, and the earlier runs here

## Problem, and how we knew

[benchmarks.md](../docs/benchmarks.md) had grown to 10,300 words, with runs of dozens of builds on several processors, data sets and mixes.
A reader could not tell which figure described the product. Most of the commits that it named are not in the main branch's history.

## Choice

That page now has one set of figures, and [workload.md](../docs/internals/workload.md) has the method. Deleting the earlier runs would have lost the bad ones,
so they follow here as they were written, with their reports in [175-runs](175-runs). All are of builds before release 0.1.0.
"Now" means the build that a section names. `baseline` is the [first working version](004-the-baseline.md). Some flags have changed since.

## What the earlier runs taught

- **Compare builds only in turn, on one machine.** The same build had a p99 of 0.96 s on one machine and 2.12 s on another of the same kind.
- **A warm `week` says little about the rest.** It held at 600 a second from early on, while `day` failed at that rate whenever its incident began.
- **A cold cache is an overload.** A fifth more CPU on the stores gave five times as many refusals while the cache filled.
- **`standin` hardly fits in one machine of 128 GiB.** Several runs ended when its memory ran out. That is one reason for [the slice](167-time-builds-on-the-slice.md).
- **Fanout loses on the smallest queries.** Look-ups and single series cost more CPU than in VictoriaMetrics, in every mode of the kernels.
- **A checker must know what was acknowledged.** One that assumed a punctual sender called 16 answers wrong, all of which matched once the sender had caught up.

## What the correctness fixes cost

**Every other figure on this page is from before the fixes.** Unless it says otherwise, these are from 32 cores of AMD EPYC with 125 GiB.
The speed work of f716936 lies after b2dd656 too, so they show the sum of both, and not the fixes alone.

**`week` on one machine misses three of its four limits at 358a0eb, where b2dd656 misses two.** The stores take a fifth more CPU, and the cache fills more slowly.
There is one run of each, in turn on the same machine, with fresh seeds. It is a Zen 3, without the AVX-512 that the README's figures had.

    scripts/measure.sh one-machine --late-region --checks=10

| | b2dd656 | 358a0eb | 5f37f83, on another machine |
| --- | --- | --- | --- |
| dashboards, p99 | 963 ms; **0.17% refused** | **8.86 s; 0.86% refused** | **3.5% refused** |
| dashboards while a zone is paused, p99 | 698 ms | 1.12 s | **2.3% refused** |
| rules, p99 | **1.06 s** | **3.49 s** | **9.6% refused** |
| rules while a zone is paused, p99 | 529 ms | **1.62 s** | **2.0% refused** |
| requests that got 429, and with the warm-up | 243 and 3,998 | 1,235 and 22,823 | 14,625 and 61,683 |
| cores of stores, and of query nodes | 21.1 and 2.9 | 25.5 and 3.7 | 27.1 for stores |
| peak memory of all stores | 21 GiB | 28 GiB | |
| answers checked, and wrong | 33, 0 | 32, 0 | 33, 0 |

Misses are in bold: the limits are 2 s, 1 s, and 0.1% failed. At 358a0eb no rule failed while measured, and no dashboard once the zone was paused, two minutes in. The writes were at most 6 s behind.
Most of the added CPU verifies what is read: [PX3](bug-PX3-the-fixes-overload-one-machine.md) has the profiles, and what was mended after 5f37f83.

Machines of this kind differ. On another, b2dd656 took 23.5 cores of stores, with a p99 of 2.12 s for dashboards and 1.25 s for rules.
A run with only part of PX3's fix, 150 s of warm-up and 100 s measured, refused 8.8% of dashboards and 10.9% of rules, and left 2.3 GiB of memory free.

**At eddafdf, with all fixes but the last, that run no longer ended: the machine ran out of memory.** It was one run, on 32 cores of Intel Xeon with AVX-512 and 125 GiB, so its times cannot be compared with the table's. Tests ran beside it at a low priority.
The data is in memory, and grew from 89 to 95 GiB. 210 s into the measurement, as the stores wrote blocks, the kernel killed both query nodes. They had taken at most 2.4 of their 4 GiB, and the stores 107 of their 144 MiB.
Until then no measured request had failed, though 2,639 got 429 during the warm-up. With a zone paused, p99 was 525 ms for dashboards and **1.15 s** for rules. The stores took 20.5 cores, and all 31 checked answers were right.
A run at c1bdc7b on an EPYC also lost a query node, within its first four minutes, and was cut short. The cause was not seen there.

**A cluster's first start** has every store hear from every other. 300 stores on one machine took about 70 s at 5f37f83, and 118 s in that last run.
Before [PX1](essay-histories.md#founding) was mended, the writes never caught up.

**The uncached flagship on `medium`** takes about half the CPU that it did, thanks to that speed work. These are medians of five, and all answers were right.

    fanout-lab seed --dir DIR --dataset medium
    fanout up --dir DIR &
    fanout-lab cost --dir DIR --only '^flagship$' --runs 5

| | b2dd656 | 5f37f83 |
| --- | --- | --- |
| CPU | 3,363 ms | 1,859 ms |
| CPU for a point | 33.3 ns | 18.4 ns |
| wall time | 142 ms | 91 ms |
| the stores' CPU over their price for the query | 1.35 | 2.10 |

After the last fix it was measured three times in turn, on ten cores of that Xeon while its others were busy:

| | b2dd656 | 4570cf3 |
| --- | --- | --- |
| CPU, ms | 1,855, 1,997, 2,059 | 795, 903, 989 |
| wall time, ms | 469, 313, 573 | 198, 203, 179 |
| a replica on disk | 4.1 GB | 4.8 GB |

## Runs before those fixes

Unless it says otherwise, a figure is from one virtual machine of 32 cores (AMD EPYC with AVX-512) and 125 GiB. The same figure moves by
a third between runs. Every run has a fresh seed. Reports are linked where they were kept, with the ways in which it was lighter than the method.

### Every shape of query

One run at `1900891`, with six stores on twelve cores, beside `da280d1` and the peers on the same samples. Tests ran on the machine's other cores. [The report](175-runs/shapes-1900891.txt) has every shape.
All 239 answers were right. Each figure is the other's time over ours, as a geometric mean. The peer is VictoriaMetrics, or Prometheus's engine for the 37 shapes that it cannot run.

    taskset -c 20-31 fanout-lab cost --peers --fanout bin/fanout --fanout OLD/fanout

| Group | Shapes | `da280d1`: CPU | Wall time | The peer: CPU | Wall time |
| --- | --- | --- | --- | --- | --- |
| sums of rates | 27 | 1.8 | 2.3 | 17.2 | 6.4 |
| range functions, short windows | 36 | 9.6 | 15.2 | 11.2 | 9.1 |
| range functions, long windows | 27 | 21.7 | 28.1 | 14.9 | 7.5 |
| selectors and aggregations | 25 | 1.8 | 2.0 | 14.8 | 6.5 |
| value and label functions | 32 | 8.8 | 11.4 | 16.2 | 10.6 |
| binary operators | 30 | 4.3 | 5.5 | 19.7 | 11.9 |
| subqueries | 7 | 9.6 | 14.5 | 12.6 | 6.0 |
| classic histograms | 5 | 2.0 | 1.9 | 17.9 | 8.1 |
| native histograms | 16 | 31.7 | 36.1 | 16.4 | 43.7 |
| the newest step | 14 | 2.1 | 2.6 | 15.7 | 6.9 |
| one series | 6 | 1.9 | 3.3 | **0.72** | 1.0 |
| look-ups | 14 | 2.1 | 3.5 | **0.67** | 1.0 |
| **all** | 239 | **5.5** | **7.2** | **11.8** | **7.8** |

Over its 202 shapes, VictoriaMetrics takes 11.2 times the CPU: 72 times at best, and 0.12 times at worst. **It takes less on 13,** all look-ups or single series. Twelve of those cost us under 5 ms, mostly to wake
three processes; the other lists many series. Native histograms take 31 bytes a sample, and 35 in Prometheus's chunks. Two instant or single-series queries of them gain only 3.8 and 1.5 times on its engine.
An earlier run, before [057](057-add-a-worker-only-if-it-is-worth-its-partial.md), gained 4.5 and 8.0 times on `da280d1`.

### With AVX2 alone, and in plain Go

One run in each mode at `c176eec`, in turn with `4b2dc28` and VictoriaMetrics, on three cores of a very busy machine. The clusters were seeded with `kinds`, and
started with the `GODEBUG` that `--vectors` sets. All answers were right. The reports have every shape: [AVX-512](175-runs/shapes-c176eec-vectors-all.txt), [AVX2](175-runs/shapes-c176eec-vectors-avx2.txt),
[plain Go](175-runs/shapes-c176eec-vectors-none.txt). Each figure is VictoriaMetrics's CPU time over ours, as a geometric mean, and in brackets over that of `4b2dc28`. No ARM machine was measured.

| Group | Shapes | AVX-512 | AVX2 | Plain Go |
| --- | --- | --- | --- | --- |
| sums of rates | 27 | 16.7 (15.6) | 9.2 (7.4) | 6.2 (4.0) |
| range functions, short windows | 27 | 9.3 (9.5) | 4.7 (3.3) | 4.2 (2.9) |
| range functions, long windows | 25 | 15.6 (16.8) | 11.8 (9.7) | 9.5 (7.7) |
| selectors and aggregations | 24 | 13.4 (13.6) | 9.5 (9.2) | 6.8 (6.2) |
| value and label functions | 28 | 15.3 (13.6) | 10.8 (8.7) | 8.5 (5.6) |
| binary operators | 28 | 20.8 (18.5) | 13.8 (10.3) | 8.8 (5.9) |
| subqueries | 7 | 14.0 (11.7) | 7.6 (3.2) | 6.4 (2.4) |
| classic histograms | 4 | 7.4 (9.7) | 4.7 (6.0) | 3.8 (3.5) |
| the newest step | 13 | 17.2 (17.3) | 15.3 (14.3) | 15.9 (14.7) |
| one series | 5 | 0.8 (0.8) | 1.0 (1.0) | 1.0 (0.9) |
| look-ups | 14 | 0.6 (0.7) | 0.6 (0.6) | 0.6 (0.6) |
| **all** | 202 | 11.0 (10.8) | 7.5 (6.1) | 5.9 (4.4) |

Look-ups and single series lose in every mode. Of the other shapes, these lost or barely won without AVX-512. **The last still loses:** under a `sum`,
[it must have Prometheus's bits](063-slide-only-where-nothing-magnifies.md), so each window is added up whole.

| Shape | AVX-512 | AVX2 | Plain Go |
| --- | --- | --- | --- |
| `1m max(deriv($memory[5m]))` | 4.46 (4.90) | 2.67 (0.66) | 1.95 (0.59) |
| `15s max(predict_linear($memory[5m], 3600))` | 5.16 (5.40) | 2.34 (0.63) | 2.20 (0.63) |
| `15s max(stddev_over_time($memory[5m]))` | 5.26 (5.78) | 1.31 (0.64) | 1.90 (0.87) |
| `10m sum(stdvar_over_time($pushed[10m]))` | 6.59 (6.41) | 1.33 (0.92) | 1.72 (1.01) |
| `10m sum(avg_over_time(rate($jittered400[5m])[1d:5m]))` | 6.22 (6.12) | 2.31 (0.76) | 2.38 (0.78) |
| `1m max(deriv(rate($churned400[5m])[30m:1m]))` | 5.09 (5.03) | 2.21 (0.56) | 1.63 (0.49) |
| `15s sum(predict_linear($pushed400[30m], 3600))` | 2.11 (2.09) | 0.87 (0.19) | 0.38 (0.16) |

The 13, 20 and 14 shapes that took a fifth more than at `4b2dc28` were timed again at `88ca957`, 11 times each. Four with `rate` or `increase` over `[1d]` had taken up to 6 times as much, and now take
0.9 to 1.26 times. **`histogram_sum(…) / histogram_count(…)` takes 1.5 to 1.7 times as much,** and did so at `b2dd656` already. One of its halves alone is no slower. The rest took at most 1.31 times as much, and none over 1.15 times in two modes.

The panels of the load that are not a plain rate of requests, over a week on `medium`, at `88ca957`. Milliseconds of CPU, medians of five, and in brackets `4b2dc28`.
The machine's load changed between the columns, so compare only within a cell. Panels with a `rate` of floats gain from the tables of cells too.

| Panel | AVX-512 | AVX2 | Plain Go |
| --- | --- | --- | --- |
| mean memory | 43 (42) | 43 (37) | 84 (80) |
| peak memory | 30 (29) | 33 (31) | 59 (64) |
| targets up | 24 (19) | 19 (22) | 50 (46) |
| mean latency | 63 (121) | 85 (178) | 144 (436) |
| failing now and lately | 277 (545) | 447 (739) | 702 (1881) |
| small pods | 89 (82) | 118 (106) | 142 (143) |
| CPU over its request | 30 (66) | 65 (105) | 109 (194) |
| flapping targets | 62 (186) | 77 (249) | 111 (298) |
| memory in four hours | 285 (290) | 480 (670) | 460 (760) |
| peak CPU | 72 (105) | 135 (255) | 143 (328) |
| RPC latency p99 | 303 (216) | 285 (235) | 321 (236) |
| RPC rate | 121 (103) | 141 (98) | 95 (80) |
| availability | 99 (229) | 115 (366) | 91 (303) |

The two RPC panels, which read native histograms, took 1.2 to 1.4 times as much here. Asked 25 times in strict alternation, RPC rate took 97 ms against 95, and RPC latency p99 201 against 192, and 172 against 156. We do not know why the two methods differ.

### The flagship and `week` on `medium`

In turn with `da280d1`, three times each, on a quiet machine with 30 stores. Both were seeded in order of arrival.

| The uncached flagship, at `b1846ac` | `da280d1`: ns a point | Now | `da280d1`: wall time, ms | Now |
| --- | --- | --- | --- | --- |
| on 32 cores | 32.1, 31.6, 33.9 | 30.9, 37.4, 32.4 | 376, 371, 380 | 121, 224, 133 |
| on 12 | 31.5, 29.9, 34.9 | 29.6, 31.9, 29.7 | 392, 329, 402 | 280, 310, 288 |
| on 4 | 25.1, 34.4, 34.5 | 21.5, 30.9, 27.6 | 874, 1,202, 1,220 | 560, 850, 741 |

So it is quicker by the clock, and hardly cheaper. From a cold disk it reads [1.0 times its family's bytes](068-keep-a-metric-together.md). One step of `rate` over a whole family takes 160 to 300 ns a series
(`go test ./internal/store/scan -run - -bench 'Fragment/wide_1$' -cpu 1`). At `19e85af` it took 130 to 180, and ten steps 320 to 350 (`-bench RecentSteps`, and [the journal](122-read-a-run-of-steps-in-one-pass.md)).

| `week` with everything on and a zone paused and healed, at `5ae754b` | `da280d1` | Now |
| --- | --- | --- |
| Dashboards: p99, ms | 78, 83, 52 | **44, 34, 37** |
| The slowest, ms | 3,500, 3,180, 1,090 | 169, 197, 257 |
| Rules: p99, ms | 58, 53, 33 | 33, 23, 33 |
| Cores of stores | 7.3, 7.7, 6.8 | 5.8, 5.5, 6.1 |
| Cores of query nodes | 2.6, 2.8, 2.4 | 2.1, 2.1, 2.2 |

    fanout-lab load --dir DIR --warm-up 30s --duration 45s --checks 4 --timeout 20s

No request failed, and none of the 15 answers checked in each run was wrong.

### Cells, in turn with `4b2dc28`

At `0b7c3dc` on 8 cores, with `medium` in memory: `fanout-lab cost --dir OLD --beside NEW --only '^flagship(, rate interval)?$' --runs 5`, three times. Each figure is a share of the old CPU.

| | The flagship | With `$__rate_interval` | Together |
| --- | --- | --- | --- |
| AVX-512 | 0.48, 0.42, 0.41 | 0.52, 0.50, 0.52 | 0.50, 0.46, 0.46 |
| Plain Go | 0.25, 0.25, 0.27 | 0.26, 0.27, 0.27 | 0.26, 0.26, 0.27 |

[All 239 shapes](175-runs/shapes-0b7c3dc.txt) take 0.93 of the CPU, in one run. **Four are over a fifth slower:** `sum(avg_over_time(x[1d]))` of a regular series 2.2 times, a quantile of native histograms 1.3 times, and two others 1.2 times.

### Overload

**`week` at 600 a second has a p99 of 67 ms on separate machines, with a zone cut off.** Past its capacity the cluster keeps answering. The misses are in bold. No answer that was checked was wrong.

**Separate machines,** at `0b7c3dc` and with zone a cut off throughout: `standin` with all rules and writes on 102 machines of 2 cores, and six query nodes. Each row is one run with a fresh seed, on one cluster.

| Asked a second | Cores of a query node | Measured | Failed | Dashboards: p99 | Rules: p99 |
| --- | --- | --- | --- | --- | --- |
| [`week`, 600, across the top of an hour](175-runs/machines-week-600.txt) | 4 | 10 min | none | 67 ms; 164 in the worst 10 s | 83 ms |
| [`week`, 600, from cold](175-runs/machines-cold.txt) | 4 | 90 s | **750 got 429** | holds from 35 s | 366 ms |
| [`day`, 600, with its incident](175-runs/machines-day-600-median.txt) | 4 | 160 s | **283 got 429** | **3.2 s;** under 450 ms once the incident is 30 s old | 417 ms |
| [`week`, 6,000](175-runs/machines-week-6000.txt) | 8 | 5 min | 73 timed out, of 1.9 million | 887 ms; **5.3 s** in the worst 10 s | 767 ms |
| [`week`, 9,600](175-runs/machines-week-9600.txt) | 8 | 2 min | 9,354 a second were answered. **26,992 timed out,** and only 2,111 got 429 | median 36 ms | **19 s, and 362 failed** |
| [`day`, 600, an incident on the largest job](175-runs/machines-day-600-largest.txt), at `5677425` | 4 | | 94% of the incident's, and **8.6% of the others** | the others' median is **1.7 s** | 643 ms; 5 got 429 |

**At 9,600 promise 8 does not hold,** and the cause is not known. With query nodes of 4 cores, `5677425` had refused 45% and kept the rules under 1 s.

The uncached flagship took 280 to 375 ms in five tries. At 600 of `week` the stores used 31 cores, writes included, and the query nodes 6.

![Latency over ten minutes of week](175-runs/machines-week-600.svg)

**Two cores,** at `0b7c3dc` on three virtual machines. `4b2dc28` ran on others, a day earlier. Goodput counts a query by when it was due, and cheap ones go first,
so it rises with the surge. In one surge an answer can be up to 10 s later than the 30 s that it is divided by.

    scripts/measure.sh two-cores --prime --warm-up 20s --duration 170s --surge 45,15s,30s --surge 180,65s,30s --surge 1800,115s,30s [--headers bare]

| | Goodput at 45 a second | At 180 | At 1,800 | Rules in a surge: p99 | Writes behind | Of the rest, got 429 in 2 s |
| --- | --- | --- | --- | --- | --- | --- |
| `4b2dc28` | 24, 23, 38 | 11, 20, 15 | 0.4, 0.6, 1.0 | from 180 on, over 90% failed | 88 to 100 s | none |
| With user names | 43, 42, **27** | 66, 59, 67 | 70, 64, **49** | 375 to 672 ms, none failed | 4, 4, **8** s | **90** to 98% at 45, else 99% or more |
| Bare | 42, 44, **32** | 64, 64, 45 | 59, 77, 50 | 374 to 626 ms, none failed | 4, 3, 5 s | **81 to 92%** at 45, else 99% |

Cached panels had a p99 of at most 934 ms, and up to nine failed in a surge. 10 s after each surge, dashboards and rules held.

**One machine,** at `6635814` or just before it. `standin` now takes 92 GB of its memory, where it took 78, so **as little as 3 GiB is left free.**

    scripts/measure.sh one-machine --cold --duration 210s --fault pause-zone --fault-at 150s --heal-at 190s [--headers bare]

| `week` from cold | Dashboards hold from | Got 429 | Rules hold from | Dashboards' p99: zone paused, healed | Cores of stores, once warm |
| --- | --- | --- | --- | --- | --- |
| `4b2dc28`, for 240 s | never | 67% failed, and 1,007 got 503 | never | | |
| `b2dd656`, for 420 s | 119 s | 1.1% | 238 s | 181, 337 ms | |
| Now | 80 s | 2.4% | **41 s** | **98,** 66 ms | **17.6** |
| Again | 85 s | 2.1% | 0 s | 69, 66 ms | 15.1 |
| Bare | 86 s | 3.7% | **49 s** | **103,** 69 ms | 15.7 |
| On a busy host | **123 s** | 13.4% | **116 s** | **185, 83** ms | 14.8 |

| Beside `week`, once each | Result |
| --- | --- |
| `stragglers` | p99 108 ms, and rules 196 ms; none failed |
| A restart of both query nodes | ready in 0.6 s, and all hold from 1 s; none failed once they were ready |
| `sum by (shipment_id)`, also with clients that leave | 422 each time. No store passed 95 of its 144 MiB. Dashboards' p99 rose to 459 ms, and rules' to 859 |
| An anonymous dashboard asks for three new fleet-wide weeks a second | **The others' p99 rose from 75 to 996 ms, and rules' to 1.4 s** |
| A new fleet-wide panel | up to 6.2 s once warm; **429 or longer while the cache is cold** |

25,000 built-in rules a minute, without dashboards, missed no evaluation (`BUILT_IN=417 scripts/measure.sh one-machine --rate 0 --fault none`). With the writes they took 6.6 cores of stores and 1.2 of query nodes.

**`day` at 300 does not hold on one machine.** In [one run](175-runs/one-machine-day-300.txt) the stores took 26 cores, 6% of the requests outside the incident got 429, and the rules' p99 was 3.1 s.
Joins took 15% of the machine, and making selections anew 12%. In another, **one query node stopped answering for good** during the incident. We believe that the machine ran out of memory, but have no log of it.

**All figures below are older.** They are of `da280d1` or before, with a kinder data set and mix.

### The promise, on separate machines

`standin` on 300 stores with three real copies, `week` at 600 a second, all 25,000 rules and all writes, at `458b4f1`. Each zone had six
virtual machines of 8 cores (AMD EPYC with AVX-512), with 16 or 17 stores on each. Three query nodes, the sender and the generator had
one each. Round trips took 2 ms or more, through tunnels, and some machines lost up to half of their CPU time to their hosts.
Each run has 2 minutes of warm-up and 10 measured; the fault began within 10 s of half way.

| Fault | Dashboards: p50 | p99 | p99 while wounded | Rules: p99 | Failed | Answers checked | The uncached flagship, zone still down |
| --- | --- | --- | --- | --- | --- | --- | --- |
| [zone a cut off](175-runs/machines-cut-1.txt) | 11.6 ms | **151 ms** | 152 ms | 154 ms | 0 | 181, none wrong | 1.06 s |
| [zone a paused](175-runs/machines-pause.txt) | 8.8 ms | **167 ms** | 96 ms | 156 ms | 0 | 121, none wrong | 1.10 s |
| [zone b cut off](175-runs/machines-cut-2.txt) | 7.8 ms | **144 ms** | 164 ms | 144 ms | 0 | 121, none wrong | 1.11 s |

![Latency over the first of those runs](175-runs/machines-cut-1.svg)

The stores took 27 of their 144 cores, and the query nodes 4.7. The sender's log shows 1.33 million samples a second throughout, at most 5.3 s
behind, with no retry. The first run began cold and had caught up in 40 s; the others followed on the same processes. The reports'
memory figures count mapped files, since they are read from `/metrics`.

Two later runs of 3 minutes, with one seed and zone a paused, had a p99 of [132 ms](175-runs/machines-week-665fcb1.txt) at `665fcb1` and [100 ms](175-runs/machines-week-f7df3c3.txt) at `f7df3c3`.
No request failed, and none of 362 answers was wrong.

[`scripts/machines.sh`](../scripts/machines.sh) has the commands for each host. Cut one zone's machines off, or freeze their stores, at the time given to `--fault-at`.
These runs had `--memory-limit 512MiB` for stores, and no TLS.

### The promise, on one machine

300 stores and two query nodes, `week` at 600 a second, 56 rules a second, and writes of the 7-day families. Replicas are hard links,
and nearly half of the data is on a memory file system. Each run has 3 minutes of warm-up and 10 measured.

    fanout-lab seed --dir DIR --dataset standin --late-region
    fanout up --dir DIR --memory-limit 256MiB --query-memory-limit 4GiB
    fanout-lab load --dir DIR --rule-rate 56 --writes long --warm-up 3m --fault FAULT

The limits held in every run. No request failed while measured, and no answer was wrong. `7887131` is the last change to the product; the next three rows
lack only fixes in `replica` and `samples`. The Zen 3 has no AVX-512. On it and the *spare*, a machine that ran nothing else, all data was in memory and the warm-up was 230 s.

| Commit | Machine | Fault | Dashboards: p50 | p99 | p99 while wounded | Rules: p99 | Answers checked | Failed in the warm-up | |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `7887131` | spare | `pause-zone` | 4.9 ms | **105 ms** | 94 ms | 110 ms | 48 | 192 | |
| `0a00e09` | spare | `pause-zone` | 5.1 ms | **132 ms** | 112 ms | 153 ms | 48 | 527 | |
| `de62101` | Zen 4 | [`pause-zone`](175-runs/pause-zone-de62101.txt) | 3.6 ms | **131 ms** | 131 ms | 143 ms | 92 | 229 | |
| `de62101` | Zen 4 | [`cut-zone`](175-runs/cut-zone-de62101.txt) | 4.7 ms | **258 ms** | 230 ms | 264 ms | 92 | 460 | fault tests ran beside it |
| `5f9f4f9` | Zen 3 | `pause-zone` | 4.9 ms | **110 ms** | 148 ms | 143 ms | 48 | 415 | the same product as `bab1f6a` |
| `0a71530` | Zen 3 | `pause-zone` | 4.8 ms | **92 ms** | 95 ms | 103 ms | 48 | 281 | |
| `0a71530` | Zen 3 | `pause-zone` | 4.8 ms | **124 ms** | 138 ms | 148 ms | 48 | 153 | |
| `0a71530` | Zen 3 | `pause-zone` | 5.3 ms | **170 ms** | 78 ms | 248 ms | 48 | 717 | crossed the hour |
| `bfbb0cc` | Zen 4 | [`pause-zone`](175-runs/pause-zone-bfbb0cc.txt) | 5.5 ms | **768 ms** | 1.12 s | 628 ms | 92 | 451 | crossed the hour; its last 50 s were slow too |
| `bab1f6a` | Zen 4 | [`stragglers`](175-runs/stragglers-bab1f6a-1.txt) | 5.5 ms | **273 ms** | 176 ms | 285 ms | 92 | 558 | its host stole 3.5 cores |
| `bab1f6a` | Zen 4 | [`stragglers`](175-runs/stragglers-bab1f6a-2.txt) | 5.5 ms | **750 ms** | 203 ms | 515 ms | 92 | 280 | crossed the hour; 2.1 cores stolen |
| `bab1f6a` | Zen 4 | [`stragglers`](175-runs/stragglers-bab1f6a-3.txt) | 3.9 ms | **146 ms** | 170 ms | 181 ms | 92 | 137 | 0.9 cores stolen |
| `458b4f1` | Zen 4 | [`pause-zone`](175-runs/pause-zone-458b4f1.txt) | 3.1 ms | 104 ms | 132 ms | 129 ms | 300 | 95 | earlier code |
| `f35e75b` | Zen 4 | [`stragglers`](175-runs/stragglers-f35e75b.txt) | 3.8 ms | 232 ms | 297 ms | 234 ms | 92 | 9 | earlier code |
| `2252544` | Zen 3 | `pause-zone` | 5.3 ms | 173 ms | 153 ms | 197 ms | 48 | 1,368 | earlier code |

The cluster took 16 to 19 cores. **The aim of 200 ms is met on a quiet machine, and missed on a busy host.** The three slow runs of `bfbb0cc` and `bab1f6a` were on a Zen 4
whose host had other work: minutes after the run of 768 ms it was stealing a fifth of the CPU. We take that to be the cause, but did not run old and new in turn there.

`baseline` would take 170 GB for `standin`, so it is compared on `medium`, a twentieth of the data: `--rule-rate 5 --warm-up 25s --duration 30s --timeout 10s`, in turn on the spare.

| Commit | p99 in each turn | Failed | Cores of the stores |
| --- | --- | --- | --- |
| `0a00e09` | **26, 41 and 55 ms** | none | 2.4 to 4.0 |
| `baseline` | failed | 99.8, 98.8 and 99.2%; and 99.9% just before the run of `7887131` | 30 to 31 |

![Latency over a run with a zone paused](175-runs/pause-zone-de62101.svg)

The first three minutes fill the cache. The grey spikes are the new fleet-wide queries. The worst moments are when steps roll over, and on the hour all three sizes do.
[At `bab1f6a`](175-runs/stragglers-bab1f6a-2.svg) its worst 10 s had a **p99 of 1.6 to 3.9 s**. Since [short scans take turns](035-let-short-scans-take-turns.md), the one hour that was watched had 1.1 s.

**A query node that restarts cold** (`2252544`, `--restart 80s`, one run) was ready in 0.17 s. p99 was back under 2 s after **7 s**, and under twice what
it had been after 9 s. A few requests waited over 6 s, and none failed.

### The bad runs

All of `week` on one machine, with the commands above unless it says otherwise. [Those of `day`](#the-day-mix) are below.

| Commit | Run | What happened |
| --- | --- | --- |
| `8c25187` | `stragglers`, three runs, **on a processor without AVX-512** (Zen 3, 32 cores), before there were AVX2 kernels | **The limits did not hold.** The cold cache took 6 minutes, 8 minutes and over 13 to fill, so 0.7%, 1.3% and 4.7% of the measured requests failed. In the two that caught up, the wounded half had a p99 of 211 and 284 ms, with 0 and 6 failures. Rules stayed under 600 ms. Of 355 answers checked, none was wrong |
| `f1baf1c` | **all rules and all writes** | Caught up in 210 s, and for three minutes of the measurement each 10 s had a p99 of 0.3 to 1.4 s. Then it **collapsed**: 55 GB of stores beside 72 GB of data no longer fitted the memory, and the disk was read at 2 GB/s. Stopped without a report |
| `f35e75b` | the same with stores of 192 MiB, beside a build | p99 of 1.2 to 5 s with writes up to 70 s behind, and then **the same collapse**. Stopped without a report |
| `70ce770` and before | five runs | Never caught up from the cold cache, or [only after 340 s](175-runs/stragglers-70ce770.txt). [The journal](020-bottlenecks-in-order.md) has the causes |

### The highest rate

Each step is one run of a minute, with a zone down and the cache warm from a run with the same seed. So no step need have rolled over, and
these say less than the runs above. No answers were checked.

| `week`, a second | One machine (`f35e75b`): p99 of dashboards, of rules | Separate machines (`458b4f1`), all rules and writes |
| --- | --- | --- |
| 1,200 | 207 ms, 336 ms | not run |
| 2,400 | **388 ms, 344 ms**, on 25 cores | 226 ms, 277 ms |
| 4,800 | not run | **342 ms, 392 ms** |
| 9,600 | not run | a third failed: the generator's 15,000 connections were all waiting |

### The `day` mix

**On `standin` it holds at 300 a second on 23 machines, and not at 600.** What breaks it is the incident: two minutes at three times the rate, nearly all of it new queries.
Each run paused a zone half way. The commands are those above, with `--mix day --rate RATE`, and a warm-up of 90 s in the first three rows and 4 minutes in the rest.
Those three ran on the same machines, the first two with the same seed. Each is one run, and its incident hit a job of about the median size.

| Commit | Where | A second | Minutes | Before the incident: p99 of each 10 s | The whole run |
| --- | --- | --- | --- | --- | --- |
| `f7df3c3` | [23 machines](175-runs/machines-day-300-f7df3c3.txt), all rules and writes | 300 | 5 | 0.2 to 0.6 s | **p99 561 ms**, and 927 ms in the worst 10 s. None failed. Rules 304 ms. 173 answers checked, none wrong |
| `665fcb1` | [the same](175-runs/machines-day-300-665fcb1.txt), before [the journal's changes](034-try-a-long-range-as-a-light-one.md) | 300 | 5 | 0.4 to 0.7 s | **p99 8.95 s**, and 215 failed. Rules 548 ms. 173 checked, none wrong |
| `f7df3c3` | [the same](175-runs/machines-day-600-f7df3c3.txt) | 600 | 3 | 0.4 s | **34% failed**, from the incident to the end, 30 s after it. Rules 5.3 s. 119 checked, none wrong |
| `5f9f4f9` | Zen 3 | 50 | 5 | not kept | **p99 2.6 s**, and 8.1 s in the worst 10 s. None failed. Rules 801 ms |
| `bab1f6a` | [Zen 4](175-runs/day-100-bab1f6a.txt) | 100 | 5 | 0.6 to 1.1 s | [**p99 9.3 s**](175-runs/day-100-bab1f6a.svg), from the incident's first 30 s. None failed. Rules 814 ms |
| `bfbb0cc` | Zen 4, a fifth of it stolen by its host | 100 | stopped after 2 | failed | Never caught up from the cold cache. No report |
| `0a71530` | [23 machines](175-runs/machines-day-200.txt), all rules and writes | 200 | 5 | 0.3 to 1.1 s | **7% failed**, all in the incident or the 30 s after it. Rules 895 ms |
| `0a71530` | [23 machines](175-runs/machines-day-600.txt), all rules and writes | 600 | 10 | 0.5 to 1.5 s | **32% failed**, and it did not recover while the zone was down. The sender fell 3 minutes behind |
| `2252544` | [Zen 4](175-runs/day-100-2252544.txt), before [the journal's changes](030-let-a-late-gap-repeat.md) | 100 | 2.5 | | 3% failed, and the median was 1.65 s |
| `f35e75b` | [Zen 4](175-runs/day-f35e75b.txt), the same | 600 | 4 | failed | 71% failed |

![Latency over the day mix at 300 a second](175-runs/machines-day-300-f7df3c3.svg)

On `medium` it holds at 600 a second, with a p99 of 48 to 91 ms in three runs of 150 s (`bfbb0cc`, Zen 3).

One machine runs out of CPU, and was not tried again after `f7df3c3`. At 600 a second so do the 23: in the incident, with a zone down, the stores' machines were 11 to 29% idle.
Outside an incident, most of the stores' time goes to the newest steps and the late gap of fleet-wide panels.

**The report of `0a71530` at 600 a second calls 16 of 138 answers wrong.** Its checker took the sender to be at most 15 s behind, and all 16 were asked while it was over 66 s behind.
Asked again once it had caught up, all 16 matched. So they most likely lacked only samples that had not been acknowledged, but nothing recorded which those were. The checker now asks the sender.
It found no wrong answer in the overload of `f7df3c3`, whose sender was up to 16 s behind.

### `week` on `small`, beside others

600 a second for 40 s after 30 s of warm-up, with 2 rules a second, no late sender and a timeout of 10 s. The three took turns on one machine (Zen 3, 32 cores), with
a new seed each round. Both Fanouts had a zone paused half way.

| | p99 in each round | Failed | Cores |
| --- | --- | --- | --- |
| Fanout, `f35e75b` | **35, 28 and 28 ms** | none; 183 answers checked, none wrong | 1.8 to 2.3 |
| Fanout, `baseline` | failed | 95 to 98% | all |
| Debian's VictoriaMetrics, one node, default flags, no fault | failed; 5.6 s; not run | 65%, just after it was filled; none | all |

    fanout-lab load --dir DIR --no-late-region --rule-rate 2 --writes long --warm-up 30s --duration 40s --timeout 10s [--url URL --fault none]

### Sizing for 150 million series on 400 nodes

**This is an estimate,** from the runs on separate machines. It has 7.5 times their series and 1.33 times their stores.

| | Measured, 20 million series | Estimate | How |
| --- | --- | --- | --- |
| CPU of the stores | 27 cores | 200 cores, half a core a node | as if all of it grew with the series; the calls do not |
| CPU of the query nodes | 4.7 cores, half of it for writes | 21 cores | writes grow with the series, and reads with the stores |
| Disk, 30 days, three copies | 0.9 bytes a sample | 175 GB a node, and half as much again to compact | full-precision floats take 4 to 6 bytes |
| Memory of a store | about 400 bytes a series | 2 GiB for its 1.1 million series, and 4 GiB of page cache | a week of the dashboards' families is 2.5 GB a node |
| An uncached week of 2 million series | 58 core-seconds, 1.1 s | the same CPU, and under 1 s | 133 stores run it, each on one thread |
| An uncached week of 15 million series | | 440 core-seconds, over 3 s | one thread a store is the limit |

The mix has 15% of its queries on 2 million series, and its new ones on a single job. If all 30 new and unaligned queries a second read
2 million series, they alone would take 1,750 cores, or 4.4 a node. So for `week`, nodes of 8 cores should do, and 16 leave room for a zone's loss. The `day` mix took 41 cores at half the rate, and is not sized.
Nothing was measured on more than 300 stores, or with 30 days on each.

### Uncached queries while wounded

`medium`, the `uncached` mix at 75 a second, a third of what saturates the machine (`f453c59`, one run of 24 s each):

| Fault | p50 | p99 | Failed | Shards asked twice |
| --- | --- | --- | --- | --- |
| none | 10.6 ms | 369 ms | 0 | 0.01% |
| `pause-zone` | 10.1 ms | 305 ms | 0 | 0.19% |
| `stragglers` | 8.8 ms | 248 ms | 0 | 0.12% |

At 60 a second p99 was 235, 253 and 263 ms. [The journal](008-hedge-on-silence.md) has a fixed timer, and no hedging.

### Writes

`fanout-lab load --rate 0 --rule-rate 5 --writes all --fault none` on `standin` (`175c873`), with a test suite running beside it:
1.32 million samples a second for 10 minutes, never more than 2.7 s behind, with no retry and no change of leader. The stores took 7.4
cores and at most 93 MiB each, and the two query nodes 2.3 cores.

### An uncached week, beside the peers

`fanout-lab cost --dir DIR --peers --check-points 10000000` at `916588a`, with Fanout on `medium` (30 stores, 100.9 million points
in the flagship) and the peers on `small`. Nanoseconds of CPU a point, medians of three:

| Query | Fanout | VictoriaMetrics | Times less | Fanout in two earlier runs, beside other work |
| --- | --- | --- | --- | --- |
| flagship | 17.8 | 535 | 30 | 12.8, 24.0 |
| with an unaligned start | 16.2 | 568 | 35 | 13.2, 19.5 |
| with an odd step | 17.0 | 571 | 34 | 13.6, 20.4 |
| with `$__rate_interval` | 17.2 | 582 | 34 | 13.9, 20.8 |
| rate by status | 18.0 | 539 | 30 | 13.0, 17.9 |
| rate by route | 17.9 | 546 | 31 | 14.6, 19.9 |
| error ratio | 17.4 | 546 | 31 | 12.6, 20.7 |
| `topk` of a sum | 17.9 | 521 | 29 | 13.1, 19.7 |
| rate by team, a join | 21.2 | 602 | 28 | 14.5, 24.0 |
| `histogram_quantile` | 29.7 | 602 | 20 | 18.4, 26.6 |
| `avg` of a gauge | 75.9 | 1,171 | 15 | 47.1, 55.9 |
| `max` of a gauge | 38.0 | 1,009 | 27 | 31.9, 42.1 |
| `up` with `or vector(0)` | 27.3 | 425 | 16 | 23.5, 34.8 |

Prometheus's engine took 1,246 ns a point of the flagship, 70 times Fanout's. Fanout at the tag `baseline` took 2,187, 123 times.
Fanout was right at every step checked: at least 70 of each query's. VictoriaMetrics's rates were off by 0.05 to 0.22% at the
median. The last three queries have only 1.2 million points, and the peers' a twelfth of that, so fixed costs weigh on both.

On `standin` (`175c873`) the flagship costs 16.3 ns a point (15.3 to 19.8) and takes **1.47 s**. `fanout-lab check` found it exact at
all 1,009 steps, over all 2 million series. Seeding that fleet takes 93 s and 72 GB, and 300 stores start in 1 to 3 s.

| Bytes a sample | `http_requests_total` | More |
| --- | --- | --- |
| Fanout, each replica, with its index | 0.50; 0.52 on `standin` | 0.69 over all families |
| Fanout at `baseline` | 1.39 | 1.67 over all families |
| VictoriaMetrics, with its index | not measured | 0.56 to 0.61 over the 7-day families; it rounds floats |
| Prometheus's chunks alone | 1.30 to 1.37 | |

Those figures are from before blocks had tables of cells, which add 0.13 bytes a sample and halve the CPU of aligned rates ([journal 118](118-keep-a-table-of-cells-beside-the-chunks.md)).

Without AVX-512 (with VBMI2, VPOPCNTDQ and GFNI: Intel from Ice Lake, AMD from Zen 4) the kernels use AVX2, and the flagship's `rate` costs about twice as
much; other range functions run in plain Go, as all do on arm64. Journals [028](028-avx2-twins.md), [060](060-fold-short-windows-and-slide-long-ones.md) and [061](061-locate-then-fetch.md) have the numbers.

| The uncached flagship on | Series that it reads | Wall time | ns a point | Machine |
| --- | --- | --- | --- | --- |
| 6 stores, `small` | 8,000 | 0.22 to 0.23 s | 56 to 58 | Zen 3 in plain Go (`f35e75b`), three runs |
| 30 stores, `medium` | 100,000 | 0.58 to 0.85 s | 56 to 75 | the same |
| 100 stores, `medium` | 100,000 | 0.48 to 0.56 s | 64 to 82 | the same |
| 300 stores, `standin` | 2 million | 1.47 s | 16 | AVX-512 |
| 300 stores on 18 machines, a zone down | 2 million | 1.06 to 1.11 s | 27 to 29 | AVX-512 |

### A store's memory and restart

Under live writes, on a shared machine. [The journal](012-short-raw-head-and-mapped-index.md) has the method.

| A store with | Anonymous memory | Also |
| --- | --- | --- |
| 200,000 live series, as in `standin`, without queries | [48 to 55 MB](070-halve-the-slot.md) over 11 minutes | its log stays under 67 MB |
| A million live series, and 30 days of the long families (14 GB, in memory) | 330 to 395 MB, and 656 at most, when slots were twice as large | ready 0.9 to 2.3 s after `SIGKILL`; the flagship costs 11.4 ns a point |
