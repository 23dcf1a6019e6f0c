# What each way in costs

## Problem, and how we knew

Only plain remote write had been timed. A gap elsewhere could be larger than anything left there.

## Method

0.3.0 and `092e9e27` ran side by side on the same three busy cores of an AMD Zen 4, each as three stores and a query node, with data in memory.
A sender wrote 18 scrapes of 120,000 series of `medium` by HTTP, as fast as they were taken, and the last 16 were timed. OTLP had 8 scrapes, and histograms 15,000 series. No answers were checked.
The runs are seconds long, so the stores' figures have the flushes of new series and no later ones. They compare the ways, and are not what a sample costs over a day.

These are ns of CPU for a sample, as the median of three runs. The worst run of the new build's query node is in brackets.

| Way | Query node, 0.3.0 | Now | Stores, 0.3.0 | Now |
| --- | --- | --- | --- | --- |
| Whole scrapes | 804 | 535 (599) | 1,616 | 1,302 |
| 16 queues, as in the next three rows | 815 | 560 (599) | 1,468 | 1,159 |
| A tenant with limits on series and samples | 753 | 539 (630) | 1,334 | 1,010 |
| Remote write 2.0, with metadata | 1,397 | 854 (944) | 1,739 | 1,336 |
| Both senders of 15 HA pairs, for one sample | 4,648 | 1,741 (1,769) | 11,069 | 3,783 |
| Unsorted labels | 1,282 | 636 (644) | 1,509 | 1,182 |
| OTLP with gzip | 5,985 | 5,346 (5,580) | 3,019 | 2,644 |
| A native histogram of 30 buckets | 3,858 | 2,289 (2,370) | 25,276 | 19,498 |

[861](861-import-by-chunks.md) has backfill and the import, and [862](862-keep-new-series-as-numbered-labels.md) new series.

A pair's sample took 3.2 times a plain one here, against an aim of 2.2. But it has twice the new series to flush in the same short run, and 0.3.0 kept the cores busy for longer.
One run alone, of 24 scrapes, took 1,507 and 2,317, which is about 2.3 times. A copy's key is longer by its hidden label, which makes a copy about a fifth dearer to decode and digest.

## Options

| Gap | What was done |
| --- | --- |
| The import | The worst, since it takes days: see 861 |
| Metadata | Each entry read the cluster's clock, which was 22% of a query node's time for version 2.0. A request now reads it once |
| Histograms | Each is parsed five times on its way, and that was 15% of the stores' time. The usual kind is now parsed without allocating. Nearly half of their time is flushes and merges of short runs, which is unchanged |
| OTLP | Floats no longer pass through remote write's encoding, and names are not built twice. Over half of the rest is Prometheus's translator and OTLP's generated decoder |

## Choice

OTLP stays with Prometheus's translator, at ten times the query node's CPU. One of our own could reach about three times (est.), but would have to follow each change to Prometheus's names.

## Wrong guesses

Histograms looked the worst. But one of 30 buckets costs less than the 32 series of a classic one.
