# Fuse scan, function and aggregate, and remember the newest steps of each series

The fused scan and the memo have since been replaced: see [055](055-run-every-operator-over-small-batches-of-rows.md).

## Problem, and how we knew

Two kinds of fragment matter. An uncached week is 1,008 steps of each series, and cost 2,187 ns a point at `baseline`. A
cached dashboard asks only for its newest one to three steps, but asks all the time, and every panel reads the same series.

## Options

All on a shared AMD EPYC with 32 cores that other work kept busy, often many times over.

**A week.** The flagship on `medium`, all processes together, answers checked: `fanout-lab cost --dir DIR`.

| Option | ns a point |
| --- | --- |
| Prometheus's engine over XOR chunks, in batches (`baseline`) | 2,187 (2,178 to 2,321) |
| **Kernels over [runs](010-series-major-runs-of-bit-planes.md)** | **12.8 to 14.6** at first; 19.8 to 24.0 a quarter of an hour later |

That is 90 to 170 times less. The slower runs had the same profile, with every function slower alike, so we put them down
to the machine. Of a point, about 35% is the sweep that fetches both ends of each window, 10% extrapolation, 10% late
scrapes, 5% the exact sum, and most of the rest opening runs and mending holes.

The kernels alone, on one core: `go test ./internal/kernel -run none -bench Week`, least to greatest of twelve runs.

| Kernel, 10-minute step | ns a point |
| --- | --- |
| a plain selector | 4.8 to 8.1 |
| `rate`, over `[5m]`, `[10m15s]` or `[1h]` | 8.5 to 12.9 |
| `rate`, at an odd step | 9.2 to 15.7 |
| `rate` without assembly (`-tags purego`) | 37 to 59 |
| `irate`, `avg_over_time`, `max_over_time`, which decode each `[5m]` window | 180 to 360 |

**The newest steps.** Nanoseconds a series, on shards of 6,700 live series with four small blocks and a head, one run each:
`go test ./internal/eval -run none -bench Fragment`.

| Fragment | Kernels | **With the memo** |
| --- | --- | --- |
| the flagship, one step | 677 | **60** |
| three steps | 862 | **126** |
| a selector, one step | 387 | **52** |
| the flagship joined to an info metric | 1,166 | **445** |
| 11 series: the whole fragment | 16,100 | **8,000** |
| no series: the whole fragment | 3,400 | 3,200 |

## Choice

A *pipeline* takes one series from its chunks through a kernel, scalar operators and at most one broadcast join into the
partial, in a row that stays in cache. A kernel sweeps a run as if every scrape were punctual, eight steps at once, and then
mends the few steps that touch a late scrape, a hole or a reset. Its arithmetic is Prometheus's, in the same order, so
the bits are equal; it only skips divisions whose result it has already or cannot need.

Whatever the kernels cannot prove harmless (a native histogram, two metric names where the name is dropped, a join that
overwrites a label) sends the whole fragment back to the engine. That wastes a scan on rare data, and keeps one set of rules
for errors and warnings.

Each store keeps what a selector selected, with the series sorted into classes by the labels that the fragment needs. It
also keeps a *memo* of each series' value at recent aligned steps, shared by every filter and grouping. A value holds while
the series' newest timestamp, capped at the step, is unchanged and no sample has been inserted near it out of order. So a
late sender costs a rescan of its own series only. `Cache-Control: no-store` and strong reads bypass the memo. The two are
bounded at 24 MiB each, outside the query budget.

## What failed

The first reading of a series' newest steps stayed at 400 to 900 ns, against an aim of 50. The profile is flat: two or
three tiny chunks to find, verify and open, then the head. The memo avoids that cost; it does not lower it, and rules, whose
times are not aligned, pay it in full.

## Wrong guesses

- We hoped for 4 ns a point. The sweep alone takes about that.
- We expected the week to be the hard case. A point in the newest step costs fifty times as much.

[027](027-keep-what-is-settled.md) adds a second level to the memo.
