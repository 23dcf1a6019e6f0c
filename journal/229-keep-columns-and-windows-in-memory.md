# Keep the labels that queries test as packed columns, and class only live series

## Problem, and how we knew

Under the mixes `people` and `day` on `slice`, the stores' CPU was full, and 14 to 32% of it went on selecting and pricing. Look-ups took 7% more. People make new selectors all the time, and a new one paid three times over.

- Each matcher but one, and each label of the grouping, read each series' row from the index: two sectors that lie anywhere, 100 ns at best. That included `=~".*"`.
- It did so for every series inside retention. Where half of the targets change each day, that is 5 for each live one after 8 days, and 16 after a month.
- A kept selection found its live series by a span for each, or by a set that it made anew from every block's directory.

## Roofline

A posting is 4 bytes, copied and verified at 10 GB/s: 0.4 ns. A test of a few bits in memory is about 1 ns, as is a test of a bitmap. So a new selector with two real matchers should take about 3 ns for each series that it may match, and a few more for each live one.
`http_requests_total` below has 512,000 series on the store, a fifth of them live: about 2 ms, where it took 206.

## What was built

1. **Matchers are resolved against each segment first.** `.*`, a `.+` of a label that every row has, and a `!=` of a value that none has, are dropped. Other `!=` and `!~` of lists become sets of numbers. A value is judged once, not for each run of rows. Several postings are merged by a bitmap, not sorted.
2. **Packed columns.** A label's value number for every row, in as few bits as it takes, is made from that label's postings in one verified pass.
3. **The series of a window,** as far as blocks have them, are kept as a bitmap until the blocks change. Windows are rounded outward, so sliding ones share it. Heads are asked directly, so a series that comes back needs no invalidation.
4. **A selection keeps all ids, but classes and pairs a series only once a window has had it.** A month of churn no longer counts as a flood, which was selected anew for each query.
5. **A price looks at four series of a shard and one in 64,** up to 16. A count that may refuse a query still looks at 16.

Columns and bitmaps are made only once going without them has cost as much as making them. They share the selections' 3/32 of the memory limit, take at most half of it, and go after 90 to 180 s without use, when another is added.

## Figures

    fanout-lab seed --dir DIR --dataset medium --stores 3 --aged --history 8d --short-history 25m --late-region --seed 7
    go test ./internal/store/scan -run XXX -bench Index -benchtime 32x -cluster DIR

Milliseconds of CPU on one store, before any sample is read. The machine was busy. "Before" is one run and "after" is two or three, which differed by up to threefold.

| Selector | Before | After | Mostly by |
| --- | --- | --- | --- |
| New: the fleet's hour, with `.+`, `.*` and `!=` | 206 | 16 to 25 | 1, 2, 4 |
| New: the fleet's week, with a pattern of statuses | 201 | 30 to 40 | 1, 2 |
| New: two regions' buckets | 21 | 0.6 to 0.7 | 1, 2 |
| New: the fleet by instance | 298 | 18 to 24 | 2, 4 |
| New: one job | 5.3 | 0.5 to 0.9 | 1, 2 |
| Kept: the fleet, now | 5.2 | 1.9 to 5.3 | 3 |
| Kept: one job, now | 0.47 | 0.11 to 0.19 | 3 |
| Kept: one job's week | 1.3 | 0.4 to 0.7 | 3 |

Changes 1, 2 and 4 were not timed apart, except for pairing only live series: a new ratio of two metrics went from 26 ms to 6.8. The rows of kept selections are 3 and 5 alone. The gain of 5 was lost in the noise, and it was timed in the form that failed.

New selectors are still about eight times their roofline. The profile is flat: leaving out forgotten series, the window's bitmap, the grouping's columns and copying the record each take a seventh to a fifth, mostly in cache misses.

## What failed

The commit "Price look-ups by their kind, count a tally by numbers, and pair only live series" scaled a few series' samples by the lifetimes of many more. But one backfilled sample makes a series of a minute live for days.
Three faults then ended with a small read refused, as needing 240 MiB. "Do not scale an estimate by lifetimes" removed it.

## Not built

| Idea | Why not |
| --- | --- |
| One selection for all groupings | Finding the ids is now under a third of a new selector's cost, and each use would look up two records |
| Values and their offsets in memory | Seeking values is 1% of a store's CPU under `people`. Only the names are kept |
| A selection of only the live series | A series that comes back, or a backfill, would have to invalidate it |
| The latest sample of each page of 64 ids | A page mixes targets, so one that lives on would keep all of it alive (estimated) |

## What it costs

A store has less room for selections. A rounded window lets a few more ended series into a scan of over 1,024, so `series` in `stats=all` may be a little higher.
