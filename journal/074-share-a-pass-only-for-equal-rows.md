# Share a pass only among scans that make the same rows

[110](110-keep-a-stores-queue-short-and-dull.md) has changed this.

## Problem, and how we knew

A dashboard asks for `rate(http_requests_total[5m])` by region, by status, by route and by team. Those were four scans of the same chunks, and from
cold dozens of them waited at once. By profile, fetching samples was a large part of a scan, so we expected any two scans of the same series to gain by running together.

## Options

Four panels over three days of one shard, in nanoseconds of CPU for each point: `go test ./internal/store/scan -run xxx -bench Pass -benchtime 10x -count 2`, on a busy machine.

| The panels differ in | One after another | In one pass |
| --- | --- | --- |
| **their grouping** | 11.7, 11.9 | **3.4, 3.7** |
| their window | 10.9, 11.5 | 9.9, 10.9 |
| their grid | 11.1, 10.2 | 10.0, 9.6 |

Up to `e482db0`, all scans of the same series shared a pass.

## Choice

Scans share a pass if their selectors, functions, windows and grids are equal, so that each row is computed once. Each scan beyond the first then adds about a fifteenth of its own cost.

The others would save about 7%. But scans in one pass all end at its end, where one after another they end half way through on average. So sharing made them slower.

There is no window in which scans are gathered. When it is a scan's turn in [the queue](072-one-fair-queue-on-each-store.md), up to 15 that wait with the same key follow it. One that arrives later joins where the pass has got to, and
wraps round, as in Crescando. A follower delays its leader, so it may not cost over twice as much, nor put its client far ahead of the leader's.
For scans to meet, they must go to the same replica, so long ones no longer take turns among the three. **It costs** the stores of a zone without a query node: they stay idle.

**Not built:** the two sides of `sum(rate(x{status=~"5.."}[5m])) / sum(rate(x[5m]))` do not share, since one selector is only a subset of the other. In the lab's fleet the smaller has 40% of the series, so
that would save 29% of that panel, by arithmetic. It needs scans numbered by series id, and not by place in a selection.

## What failed

A scan gains workers one slice at a time, to learn how much memory each takes. At first a scan that had just joined could not keep up with the pass, fell out of step, and ran
by itself to its end. A test on a fake clock showed that in 4 runs of 30. The pass now slows down for a few slices when it is joined.

## Wrong guesses

That different grids would gain from the processor's cache. The scan already fetches ahead, and what remains is the work of finding each window's edges.
