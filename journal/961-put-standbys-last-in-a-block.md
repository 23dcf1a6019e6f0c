# 961: Put standbys' copies last in a block

## Problem, and how we knew

A healthy pair's reads should take at most 1.1 times a lone sender's CPU, and with a takeover each day 1.5 times. [881](881-read-a-pair-nearly-as-one-sender.md) left them at 1.3 to 2.8.
In a profile of an instant query, a quarter of the time went to fetching and verifying sectors. The two senders' series alternated, so half of each sector was the standby's.

## What changed

Blocks, cell files and heads have the copies that only stand by after all other series. A copy that leads at any time of a block stays in the first part, so a scan of the leaders never jumps between the two.
A reader also finds what it needs of a led series in a list of its own, and not in the kinship. The two steps were not measured apart.

These are the stores' CPU for `sum by (region) (rate())`, pair over lone sender, on two clusters of `small` that were seeded afresh and not thinned. Each figure is the median of nine rounds in turn, in two runs on a busy machine. The answers were equal.

| | Week | Hour | Instant |
| --- | --- | --- | --- |
| Before | 1.41, 1.39 | 1.52, 1.48 | 1.53, 1.61 |
| After | 1.41, 1.43 | 1.49, 1.42 | 1.39, 1.50 |

It costs each flush, merge and cut one look at each series' sender. That was not timed.

A takeover was priced as 28 minutes of each copy, though about 11 are decoded. It now has that price, and a quarter of it where tables serve.

## What is left

**Neither aim is met.** `BenchmarkPairs` has a healthy pair at 1.2, 1.4 and 1.3, and one with daily takeovers at 1.5, 2.3 and 3.8. Its week gained from [a table for each term](960-thin-the-standby-where-the-leader-is-on-time.md).
The instant query across a takeover was at 2.8 in 881, and at 3.6 before these two steps. The cause was not found.

The profiles are flat. No part of the excess is over a tenth of a query:

- The selection has twice the series, and finds the leaders for each query.
- The leader is read 200 s further back and 90 s further on, which often takes another block.
- Across a takeover, each copy's chunk is verified once for its stretches and again for the steps between.

The stores' memory is unchanged, since heads and the index have every copy.

## Wrong guesses

The first figures had an instant query fall from 2.0 to 1.35. But the pair's store had merged its newest blocks in between, and the lone sender's had not.
