# Read a series' labels only when a write needs them

The figures of entries 236 to 240 are from `medium` on three stores and one query node, with the late sender: 66,000 samples a second. Unless a line says
otherwise, they are from one run on four cores of a busy AMD EPYC, where CPU times vary by a third. [240](240-what-a-sample-still-costs.md) has the totals.

## Problem

For 20 s after a restart, a store took 3.7 to 4.4 µs a sample, where it later took 1.5 to 2.1. `addSeries` was 55% of its profile. Each series that became
active opened a view, opened every segment, found two columns, and read its job and its metric. Only a shard near its limits uses those.

In the steady state, `noteLate` took 3.4 s of a store's 43.5 s, for a twelfth of the samples: 1.7 µs for each late sample, on each replica. It built
the labels of every late series, to find those that all have in common.

## Changes

| Change | Before | After |
| --- | --- | --- |
| Read a job and a metric only for a tally, and through one reader for the whole entry | 3.7 µs a sample on a follower, just after a restart | 0.85 on the follower that did not flush in that window |
| Find shared labels once for each change, by comparing the numbers of pairs in a segment's rows | 1.7 µs for each late sample | 0.11 in `SharedKey` |

A follower takes about 1.0 µs for a timely sample, so by the profiles a late one now costs about 1.1 times as much. No run had only late samples.

The reader (`samples.Names`) holds segments and no heads. A view could not stay open, since the writer may wait for the memory that it holds.

## Not built

A bitmap of the series that are known to have the shared labels would spare the read of a row. That is 0.1 µs, and it would be one more cache.
