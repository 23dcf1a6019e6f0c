# Give an odd value a run of its own, and leave untidy times as they are

## Problem, and how we knew

One NaN, or one value with all its decimals, made the encoder store a whole run as raw bits. And a counter takes 0.42 bytes a sample
when it is scraped on time, but 1.67 with every scrape off by up to 500 ms, and 2.1 when it is pushed
(`go test ./internal/promql/kernel -run none -bench 'Kinds/.*/rate_5m_1m'`). VictoriaMetrics was measured at 0.5 for such times.

## Options

| For odd values | Verdict |
| --- | --- |
| **End the run before the odd value, and look for a scale again after it** | Built. It changes only the encoder. `TestAnOddValueSparesItsNeighbours` holds a day with one to under 800 bytes more |
| A list of exceptions in the run, like its holes | Not built. It would take about 10 bytes each, but every reader would have to know it, and a NaN would cost the run its flag that no value drops |

| For times; none was built | Estimate | Why not |
| --- | --- | --- |
| Pack jitter tighter | No gain | 1,001 equally likely milliseconds hold 10 bits, which is what we store. No lossless code of one series can take less |
| Share one list of times among a target's series | A part of the 10 bits for each | We believe that this is how VictoriaMetrics gets below them. A shard of the real cluster has few series of one target, and a block keeps them apart by metric. A chunk would no longer stand alone |
| Store drifting times as a column of differences | About half of their 13 bits | Each edge would need a second count of bits, and a search where the drift passes a slot. Pushers are 3% of targets |

## Choice

A stretch of 64 or more values that one scale suits ends before the value that it does not suit. Where odd values come more
often than that, the run is raw bits as before.

A value that is odd only in having more decimals, up to twelve, still raises the scale of its whole run.
A cluster in which most targets push would reopen the column of differences.
