# Let a late sender's gap repeat, and give each stretch of steps its own basis

This changes the cache of [016](016-cache-steps-until-a-write-touches-them.md) and the settled partials of [027](027-keep-what-is-settled.md).

[086](086-ask-the-owner-for-gaps.md) removed the rounding of gaps again.

## Problem, and how we knew

The `day` mix failed on `standin` even at 100 queries a second, a sixth of the rate at which `week` used half of the machine. We logged
every fragment and labelled the stores' profiles by its kind. With no fault, at 100 a second, the cluster took 26 cores. Of the stores' time:

| The late sender's gap | The newest steps | Long ranges, and sizing them up | Rules | Calls, Raft, writes, collector |
| --- | --- | --- | --- | --- |
| 32% | 19% | 22% | 2% | 24% |

Fleet-wide panels, 15% of the requests, were three quarters of the first three columns. There were three causes.

1. **The gap never repeated.** At a step of 15 s, a late sample spoils the 20 steps whose five minutes hold it, and those slide with the clock.
   Stores kept settled partials only for grids of up to 8 steps, and only for the very same grid. So each refresh read 2 million series to learn about 170,000.
2. **A short range threw a long one away.** Ranges from 15 minutes to 6 hours have the same step, and so share a track. A track had one basis
   for all its steps, so it could keep none that was stale. A query over 15 minutes cut it off at the late gap, 20 minutes back, and the next over
   6 hours scanned 1,400 steps again. We found this by reading, after wondering why long scans did not stop.
3. **A fleet-wide join's side changes with every late scrape that fails,** and that voided its settled partial.

## Options

`standin` on one machine of 32 cores, `fanout-lab load --mix day --rate 100 --rule-rate 56 --writes long --fault none`, profiled for 20 s about 150 s after a cold start.
One run each. **Test suites ran on six of the cores beside all but the last row,** so the rows show a direction and no more; the fair comparison is below.

| | Commit | Cores | The late gap of fleet-wide panels, joins included: share of the stores' time | A small fragment, median |
| --- | --- | --- | --- | --- |
| As it was | `d47666f` | 26 | 26% | 460 ms |
| A basis for each stretch, and each series' value remembered for up to 48 steps, in 24 MiB | `507d055` | 27 | 32% | 860 ms |
| The same in 48 MiB | `507d055` | 25 | 27% | 500 ms |
| A basis for each stretch; gaps rounded to tiles; settled partials that grow, and outlive a side | `353430f` | 26, a third of it filling the cache | 23% | 260 ms |
| **And the gaps of inner keys rounded too, with twice the room for settled partials** | `bea39a9` | **18** | **16%** | **31 ms** |
| Settled partials for each step, so that any grid can use them | not built: a side belongs to its grid, so joins would gain nothing | | | |
| Serve late steps for up to 30 s when busy | not built: it breaks the 5 s of promise 2 on a healthy cluster | | | |

Old and new in turn on a quiet machine (Zen 3, 32 cores), on `medium`: `--mix day --rate 600 --rule-rate 21 --writes long --warm-up 60s --duration 150s`, with a zone paused
half way and a fresh seed for each pair. No request failed, and none of 270 answers was wrong.

| | p99 of dashboards | Of the fleet-wide ones | Of rules | The stores' cores |
| --- | --- | --- | --- | --- |
| `d47666f` | 126, 87, 81 ms | 159, 112, 135 ms | 78, 64, 47 ms | 13.2, 12.3, 9.6 |
| `bfbb0cc` | **91, 70, 48 ms** | **84, 62, 57 ms** | 61, 49, 33 ms | 12.1, 11.0, 8.3 |

The new code won each pair, but always ran second, and the ranges overlap except for the fleet-wide panels. The old code holds there too: `medium` has a twentieth of the series.

## Choice

- **A track is a list of stretches,** each with its basis, and may have holes. A query renews only its own steps. Two gaps of one track can be filled side by side, and both are kept.
- **The query node rounds a gap outward to tiles of five minutes.** That makes a fragment of 20 or 40 steps, which comes again unchanged for minutes.
  It is the only place that knows about sliding; stores still see nothing but a fragment that repeats.
- **A settled partial grows.** Series that have caught up are added to it, where before it was made again once an eighth had.
- **It is checked against the rows of the side that its series matched,** by a fingerprint, and no longer against the whole side.

**It costs** 8 MiB more on a store, and up to twice the steps, and bytes, in a late gap's reply. A panel that is asked only once pays for steps that it did not need.

**It was not enough.** At 100 a second no request fails now, but p99 is 9 s, because of the incident: [Journal 175](175-keep-one-set-of-figures.md#the-day-mix) has every run.

**What is left,** outside an incident, is the first time that each fragment comes: the newest steps of every fleet-wide panel are new every 15 s, and
each grouping reads all its series for itself. At 250 a second those first times fill the machine. Then the lane for short ranges fills too, and
a small query waits in it behind large ones. Deriving a coarse grouping from a finer one, or one pass for all the panels that are due, would attack the first;
a lane ordered by cost, the second. [034](034-try-a-long-range-as-a-light-one.md) deals with the incident.

## What failed

Remembering every series' value at every step of the gap. It needed no new idea, only two larger constants. But the hot steps took
25 MB a store, and the memo thrashed. Given room, it still cost about 550 ns a series.

## Wrong guesses

- That a remembered value costs the 35 ns of its benchmark. With 300 processes on 32 cores nothing stays in a processor's cache between two
  fragments, and looking a value up costs over half as much as computing it. Only not touching a series is cheap.
- That the first cause was the whole of it. We had guessed that one without a profile; it was a third of the time.
- That rounding at the outermost key would do. A ratio passes its rounded gap to its two sums, which then asked for just the stale steps inside it.
