# Remote reads are taken whole, and halved until they fit

## Problem, and how we knew

No release opens the folders of builds before `f3fbc21`. Their remote read serves only what fits a query's budget, and has no paging. Mimir has limits too.
Prometheus streams any amount, but a stream cannot be resumed.

## Options

| Option | Result |
| --- | --- |
| One stream for each day (not tried) | Only Prometheus would serve it |
| Halve time alone | Cannot pass a limit on series. Kept as the last resort |
| One read for each listed metric (not tried) | Loses what the list lacks, and one metric may be too large |
| Halve by `=~` and `!~` of one expression, for "sorts before this value" | Chosen. The API for labels only suggests the value |

## Choice

A reply is held whole, up to 32 MiB. So it can be retried, replicas can be grouped, and a slow cluster keeps no query open on the source. The pivots are kept for later days and runs.

One run each. The source, the importer and a cluster of three stores shared three cores of a busy machine.

| Source | Samples | Seconds | Importer's CPU and peak memory | Stores' CPU |
| --- | --- | --- | --- | --- |
| Prometheus 3.16, 200 series | 80,000 | 0.7 | 0.3 s, 41 MB | 0.4 s |
| Prometheus 3.16, a million series | 4,000,000 | 35 | 14.5 s, 193 MB | 69 s |
| `b2dd656`, two days of `small` | 128,867,177, which is all | 126 | 22 s, 216 MB | 249 s |

The million series began at a midnight, so the day before read them too, in its margin. The stores' share is their ordinary write path, whose profile has no one peak. Going much faster needs files that are built outside the log, which was not tried.

The importer's own worst gap was a small import into a full cluster, where it read unrelated series to look for an overlap ([156](156-merge-replicas-in-the-importer.md)).
That read now names the source's metrics, jobs and instances. For 200 series of two jobs, run again on a cluster with `small`, it went from 0.99 and 0.96 s to 0.11, 0.10 and 0.09 s.

## Wrong guesses

We expected the remote read of `da280d1`, `4b2dc28` or `b2dd656` to lack stale markers or some kind of histogram. All three pass `TestImportFromAnOlderBuild` with no special case.
