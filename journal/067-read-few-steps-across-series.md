# Read a few steps across series, and not along each

[122](122-read-a-run-of-steps-in-one-pass.md) extends this to more steps, and to counters that reset.

## Problem, and how we knew

Every rule, and every cached panel that needs its newest step, evaluates one window of each series. That cost 400 to 900 ns
a series on a quiet machine, where a step in the middle of a week costs 10. A [memo](011-fused-kernels-and-a-memo.md) and
[settled partials](027-keep-what-is-settled.md) hid the cost, and were to go. The aim was 100 ns.

The time went to getting started. For each series the reader missed the processor's cache in the spans, in the ids, entries and
data of each block, and in the head, one miss after another. Then a kernel that is built for a thousand steps set itself up for one.

## Options

`go test ./internal/store/scan -run - -bench Fragment`: `sum by (region) (rate(http_requests_total[5m]))` from a fragment's bytes to its
reply's, on 15 shards in turn, each with 67,000 series in order of arrival, of which 6,600 match. One region is late.
The figures are nanoseconds of CPU a series. **The machine had a load average of 50 to 160 on 32 cores.** A loop of
arithmetic ran at what we estimate to be half its quiet speed, so trust the ratios. The first row and the fourth each ran side by side with the fifth;
the others were single runs.

| Option | Window ends now | 3 minutes ago | 20 minutes ago | 3 steps of 10 minutes |
| --- | --- | --- | --- | --- |
| As it was, without the memo (`31fdb5e`) | 861 | 1,036 | 1,074 | 1,675 |
| Across series, with [blocks by metric](068-keep-a-metric-together.md) | 394 to 416 | 519 | 504 | 947 |
| Also: the blocks' directories, not the spans, say which series are alive (`716a798`) | 273 | 377 | | |
| Along each series, with all of the new layout (`fewSteps` set to 0) | 760 | 970 | 947 | 1,401 |
| **Also: follow the entries, and read plain runs in place** (`0f56602`) | 221 to 252 | 289 to 328 | 325 to 370 | 635 to 671 |
| The newest minutes time-major | not built, see below | | | |

## Choice

`rate`, `increase`, `delta`, a plain selector and a few more need only the first and last sample of a window, their count, and whether any value drops.
`Reader.Ends` finds those for a batch of 128 series, going through the batch once for each block and head. The
vector code that extrapolates eight steps of one series then does eight series at one step, so the bits are the same. This serves up to
four steps; beyond that we estimate the usual kernel to be cheaper where chunks are long.

First, last and count do not depend on the order in which pieces come. So a late sender, a gap that was filled, and samples out of order in the head
all stay on this path. A series leaves it, alone, if it has a native histogram in the window, or if it is a counter that may drop there:
it has reset, or its samples in two blocks interleave.

**It is three to four times cheaper, and we have not shown 100 ns.** At the same ratio, the quiet machine would take 110 to 160 (an estimate). The profile is flat by now:
a third opens runs and reads two values of each, a sixth finds entries, and a quarter carries rows of one step through the operators.

A time-major copy of the newest minutes would avoid the runs. But steps are floored to 10 or 20 minutes and a region is 20 minutes late,
so it would have to hold 45 minutes: at 6 bytes a sample, an estimated 1,000 bytes a series, where a whole store now takes 250.

## What failed

Prefetching eight series ahead inside the loop, in place of a pass of its own, gained a tenth on a long block and nothing on short ones.

## Wrong guesses

- We expected the layout alone to do most of it. Along each series it gave about a tenth.
- We expected the check for series that have ended to cost 5 ns each. It was a cache miss each, and a quarter of the time.
