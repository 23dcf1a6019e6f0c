# Share exact subtotals, and give a crowd's rows one owner

This extends [214](214-share-rows-in-a-crowd.md).

## Problem, and how we knew

On `full`, `e724a04` failed 84% of the queries of `day`'s incident. Of 1,200 a second, shared rows answered about 35. From the code and the metrics we found five causes, and did not measure them apart:

- Each filter had its own owner, so each of six nodes saw a sixth of the demand, and fetched the same rows.
- The fragment for the rows waited in the light queue, among those that it would have replaced, and was refused with them.
- A node that was short of cores shared nothing, though 134 calls cost it more than the rows.
- A median job's aged week is about 38 MB, over the limit of 16 MiB.
- A side of a ratio must be just what its pin would give, so ratios refreshed the rows all the time.

An error ratio also took two fragments, of which one read a subset of the other's series.

## Choice

Queries that only exclude different values have one owner. A crowd's fragment goes with the refreshes, rows may take 64 MiB, and a node that is short of cores still shares what costs it less than a fragment.
Rows that cost less than one fragment are fetched for the second that wants them.

*Subtotals* are the finer partial that 214 did not build. Written as two rows, a rounded sum and its remainder, they are an ordinary table. So the cache, the filter and the operators needed no change.
They serve both sides of a ratio from one read, which by itself saves 13% of the rules' calls ([290](290-skip-shards-by-a-census.md)), and a crowd on a job that is too large for rows.

## Runs

Both tables switch this entry, 290 and [292](292-wait-for-a-cold-backlog.md) off and on together, in one build. Every run is an overload, and all of it is inside the incident. No checked answer was wrong.

First, two clusters of `slice` side by side on 32 cores, each with 9 for its stores and 7 for the rest: `day` at 600 a second for 35 s, with a zone paused for 15 s.

| Seed | Failed: off, on | Median, ms | Rules' p99, ms | Thousand shards asked | A query node's peak, MiB |
| --- | --- | --- | --- | --- | --- |
| 20542 | 33%, 15% | 799, **4,676** | 707, **3.4% failed** | 801, 620 | 2,304, **4,808** |
| 27458 | 17%, 3.6% | 122, **261** | 336, **933** | 898, 738 | 3,126, 3,962 |
| 13983 | 5.6%, 0.1% | 43, 28 | 241, **335** | 980, 722 | 3,185, 3,939 |

More was answered, but the query nodes were full and the rules suffered. In the first run the generator could not send 4,161 requests. Work on shared rows had waited in no queue, and those who waited for shared rows had passed for a cold cache.
Both were changed. These later runs alternate `small` on 21 stores and two busy cores, with two more for the rest, at 130 a second for 25 s.

| Seed | Median, ms: off, on | p99, ms | Rules' p99, ms | Writes' p99, ms | Thousand shards asked |
| --- | --- | --- | --- | --- | --- |
| 101 | 35, 24 | 2,010, 988 | 445, 365 | 383, **622** | 188, 154 |
| 102 | 384, 59 | 1.1% failed, 11,478 | 621, 533 | 930, **2,026** | 179, 150 |
| 103 | 66, 50 | 6,135, 5,658 | 505, **659** | 750, **814** | 184, 146 |

Writes were slower in all three, and in the first table too. We did not find out why.

## What failed

- **Subtotals before rows** (`1b57a70e`, undone by the next commit). In one pair of runs, evaluating fell from 37% of the query node's CPU to 29%. But each grouping has its own subtotals, and their refreshes rose from 1,229 to 1,907.
- **Subtotals for each side of a ratio** (`399504b1`). Each side then had to match its pin. They are now read at the operator where the sides meet.

## Not built

| Idea | Why not |
| --- | --- |
| A cold start from subtotals by job, namespace or region | In a log of a cold `week` on `medium`, 131 filtered panels had a fleet-wide twin. All their filters together were priced at 15 s, and the twins at 83 s. It would have paid for 2 |
| Fusing a cold start's panels that differ in one value | That log's 2,587 fragments have 518 templates, but only if all wait together for 30 s. No scan is saved |
| Fusing rules that come over HTTP | Each has its own time, and a batch has a few rules of some 50 templates |
| Subtotals by several labels for fleet-wide panels | 500 groups of a week are 8 MB from each of 134 stores (estimated) |
| Keeping encoded replies, or plans | `week` at 1,500 a second on `small` cost a busy query node 0.74 ms a request, its uncached twentieth included. Encoding was 0.16 ms of that, and planning 0.09 |

## The variants of `people`

These are the first runs of each, on `e724a04`: `slice` at 600 a second, 50 s after 50 s of warm-up, with a zone paused for 15 s. All 52 checked answers were right.

| Mix | p99 | Rules' p99, ms | Stores' cores, of 13 | Of those, in scans |
| --- | --- | --- | --- | --- |
| `people-week` | 367 ms; 304 failed in the warm-up | 60 | 10.3 | 64% |
| `people-outage` | 3.0% failed | 374 | 12.5 | 57% |
| `people-slo`, on 31 days | 4.7% failed | 371 | 12.8 | not profiled |

Their large scans mostly differ in step, window or time, so we expect little from any sharing there.
One small loss was mended: 0.8% of `people`'s ranges are aligned in a time zone but not in UTC, and those had shared one entry and had no owner.
