# End the rare takeovers that outlasted the promise

## Problem, and how we knew

[181](181-tell-ha-senders-apart-by-their-series.md) left 2 of 3,000 stories with a takeover of over 30 s and two scrapes, and blamed reversed requests.
With `go test ./internal/cluster/ha -run Promise -ha.stories 20000`, 52 of those stories failed, and so did 4 whose requests were in order. We printed every verdict of some.

## Causes and mends

Each row adds to those above. The figures are failing stories of 20,000: in order, and resent or reversed.

| Seeds | Cause | Mend | Failing |
| --- | --- | --- | --- |
| 9821 | A sender that resent a backlog was far from its own newest scrape, so its steps did not count for the interval | Its whole run counts | 3 and 51 |
| 1799, 2603 | A wait drops a scrape, and counts on the next ones being kept. Newest first, those had been dropped already | A sender that goes backwards does not wait twice | 3 and 4 |
| 12486, 16404, 21198, 41537 | A holder gave way in vain. Just after that, a sender began a new run, and the 10 s gap before its turn dropped the others' scrapes too | No new run starts a turn in those 10 s | 1 and 2 |
| 3436, 11291 | One sender's only step was an outage, and passed for the interval | A lone step is weighed with every sender's | not measured alone |
| 49780 | Two long steps from one old sample, in reversed requests, confirmed each other | Steps with one start count once | 0 and 0, also of 50,000 |

Those seeds now run in every test, beside the first 500.

## What failed

- Taking the least step of all senders whenever none is confirmed. An interval that was raised to 15 minutes then settled late.
- Counting a sender as present at its witnesses' times. One sender's equal outages then passed for the interval.
- The third mend first spared the holder itself (seed 21198), and then took a backlog from before a sender's new run for part of it (36665).
- It also took the newest scrape of each reversed request for a new run (25239), so it now needs another sender that is waiting.
  Those drops showed that a member forgot all but 8 barred spans, after which a verdict could change (43560). It now remembers 256, as a target does turns.

The mends were made on the same 50,000 seeds, and no others have been run.
