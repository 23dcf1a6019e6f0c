# Leave a cold cache's bounds and shares as they are

This follows [292](292-wait-for-a-cold-backlog.md).

## Problem, and how we knew

Beside a backlog of writes, a cold `week` on `full` had about 4,600 requests refused. Without that backlog it had none, and held after 14 s.
We logged every fragment of a cold slice whose stores had 6 cores, with six query nodes.

- Little is done twice: about 250 of 4,100 long fragments, most of them a join's small build side.
- The first refusal comes on a forecast from the stores' slow first seconds. It shortens the bound from 20 s to 8, and nearly all others follow from that.
- Fleet-wide panels come first and have the most clients, but end last, since the light class has four times their share.

With no refusals by forecast, three seeds failed 165, 117 and 129 requests where they had failed 1,757, 170 and 474. They held after 23, 20 and 23 s, against 29, 19 and 29.
But a surge that passes for a cold cache must be refused in time, and even keeping the 20 s failed `overload.TestASurgeThatPassesForAColdCacheIsRefusedInTime`.

## Options

All three are in "Try a cold cache's own bounds and shares", which the next commit removes. They passed that test.

1. Keep the 20 s for as long as less new work comes than at first.
2. For 5 s, take light reads to end at 20 a second or more.
3. Give each heavy class the light one's share while the cache is cold.

| Without, with | Failed | Holds after, s |
| --- | --- | --- |
| 2 and 3, side by side, on 8 cores: three seeds | 83, **99**; 12, 2; 32, 5 | 18, **21**; 15, 15; 14, 14 |
| All three, in turn, on 5 cores of a very busy machine: two seeds | 1,741, **3,711**; 122, **1,666** | never, never; 22, **never** |
| 1 and 2, the same: one seed | 1,741, **2,696** | never, never |

No checked answer was wrong. The last two rows are mostly noise, since the stores had about one core to spare and the host took up to as much. But none of them gained.
In the first row, 20 to 43% more requests took over 2 s.

## Choice

None. Where the backlog is shorter than clients wait, little is refused anyway. Where it is longer, a queue of 20 s turns refusals into timeouts, and makes every answer late.
A cold start is bound by the stores' spare cores, so only cheaper scans, rules or writes will shorten it.
