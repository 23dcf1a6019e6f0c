# Trust an interval only between HA senders that keep to it, and hold a standby's stale marker

This mends two cases that [107](107-remember-where-a-tenures-samples-are.md) left open.

## Problem, and how we knew

A 202 may drop only duplicates. But one sender's first step counted as the interval, though it may be an outage. On real processes, a sender wrote at 0 and 600 s and the other at 300 and 1,000 s,
and only two samples were stored. And if the elected sender died as its target went, the standby's only stale marker was dropped: 5 of 10 such series lingered for 5 minutes.

The project's stories had neither sparse series nor markers. `promise_test.go` adds both: four kinds of story, each with and without markers, held to the promise at the true interval.

## Options

`go test ./internal/store/shard -run TheRuleDrops -v -ha.stories 40000` gives 100,212 series of each kind. The first row had 10,006 of each.

| When a sample keeps another sender out for over 30 s | Sparse series that break: with markers | Without | Other series | Most takeovers of a healthy series |
| --- | --- | --- | --- | --- |
| After any sender's step (b2dd656) | 8 of 20,012 | 1,177 of 20,012 | 1 of 40,024 | 2 |
| **After both have made that step, or one has and the rival is a third sender with none** | 0 of 200,424 | 983 of 200,424 | 0 of 400,848 | 2 |
| After both have made it | 0 | 231 | 0 | 2, or 3 with three senders |
| After both have made it three times running | not run | 0 | not run | 7, in 100 stories |

For the marker:

| Option | |
| --- | --- |
| Store it at once | a standby's failed scrape would cut a hole into a healthy series; not tried |
| Answer 503 until the elected sender's next sample | every series that ends would hold up the standby's queue for a scrape; not tried |
| **Hold it, and store it if nothing follows** | 17 of 400 stories of `TestEverySeriesEnds` failed before, and none of 12,000 now. On real processes none of the 10 lingers |

## Choice

A takeover may last 30 s at any interval, so within that a wrong guess loses nothing. Beyond it, both senders must be on the beat: each has made a step of one interval, and since then only whole numbers of them.

No rule can do without a guess. Samples of two senders in turn at 0, 60, 120 and 180 s are a healthy pair at two minutes, or four lone samples. To keep the last is a third takeover, and the tests allow a healthy
series two. We kept that limit. Each of the 983 has such a start, which the test checks, and Prometheus sends one only if it stops or crashes, since a marker shows the true interval. The last row would trade
them for a few doubled samples at the start of every series that is scraped less often than once a minute.

A standby that starts at an interval over 30 s may now take series over. A pair at two minutes stored 11 samples of 10 scrapes. An election reserves 288 bytes, not 256, so stores of 256 MiB hold 176,000, not 198,000.
`BenchmarkApply` for a pair gave 318 and 318 ns before, and 390 and 329 ns after, on a busy machine.

An elected sender that fails every other scrape may stay elected at intervals under 5 s, since no standby's sample is then 5 s from its own. The series has that sender's samples throughout, so the promise holds.

## What failed

- Steps within 2% counted as equal. Outages of 50 and 51 scrapes then passed for an interval. The tolerance is now at most 2.5 s.
- A marker counted as a duplicate of an earlier one. In 1 of 4,000 stories a late sample was then stored between the two, and lingered. So a healthy pair may store both of its markers, which no query can see.
- A reach of exactly 30 s let the standby take over from a pair at a minute whose scrapes were 30 s and a few milliseconds apart. It is 30.2 s.

## Wrong guesses

107 took the 9 broken series for all that was left. Sparse series broke a hundred times as often, and no story had any.
