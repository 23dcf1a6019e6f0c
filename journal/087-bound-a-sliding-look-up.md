# Answer a sliding look-up from two rounded windows that agree

## Problem, and how we knew

Every dashboard that opens asks all stores for its variables' values. The window slides with the clock, so no request comes twice. The answer must still
have exactly the series with a sample in the window, so the window cannot simply be rounded.

## Options

Only the chosen one was built, so the table has reasons and no numbers.

| | Against |
| --- | --- |
| Cache by exact window | hits only for clients that round their own times |
| Cache whole tiles of time, and read the two edges | a look-up costs by its series and not by its window, so the edges cost as much as the whole |
| Have stores send each value's first and last time | they stop at a value's first series today, and would have to visit all |
| **Cache the window rounded inward and outward to minutes** | two reads in place of one, and a third while they disagree |

## Choice

A longer window finds all that a shorter one does. So where the two rounded windows agree, that is the exact answer. This holds under a limit too, since both are cut after their least items.
Each window is an entry of one step in the cache of steps, and is invalidated by the same changes.

Live writes touch the outer window all the time, so it is read again at least every 3.5 s. A look-up that comes less often than that would only pay twice.
So windows are rounded only for a look-up that came with another end in the last 2 s. Any other is cached by its exact window.

## What it costs

One variable that many dashboards share costs each query node two reads in each period of allowed staleness, however often it is asked. A rare one over the present gains nothing.
Values that come and go every minute, as pods do in a large fleet, make the windows disagree, and then each request reads its own. Look-ups have no owner, and are not kept on disk.
Tests count the reads that are saved. The saving was not measured under load.
