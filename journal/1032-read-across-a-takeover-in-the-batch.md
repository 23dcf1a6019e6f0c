# 1032: Read across a takeover in the batch, and grow a kinship cheaply

## Problem, and how we knew

[961](961-put-standbys-last-in-a-block.md) left an instant query across a takeover at 3.8 times its twin's CPU, where the aim is 1.5, and a healthy pair at 1.2 to 1.4, where it is 1.1.
In a profile of the first, a third of the time went to finding out, four times for each series, that it has no stretch. The leaders' copies were fetched for nothing.

The benchmark also hid a cost. Where targets come and go, most queries of a whole fleet find a few new series, and each then rebuilt its kinship.

## What each step gained

Each has three runs in turn, on a busy machine.

| Step | Before | After |
| --- | --- | --- |
| `Ends` merges the series whose group changes hands in a short window. Pair over twin, in `BenchmarkPairs` | 4.0, 3.1, 4.0 | 3.2, 2.4, 3.2 |
| A kinship that grows filters its old members before the map, and marks twins only in the rings that changed. `BenchmarkKinshipGrows`, ns a copy | 61, 60, 52 | 22, 27, 20 |

## What failed

| Attempt | Outcome |
| --- | --- |
| A reader for each of the two copies, so that each keeps its place in a block | The instant query at 3.3, 2.3 and 3.1, and the hour no better. It is in the history, and was taken out |
| One pass for the leaders of a selection, over members of 12 bytes in place of 32 | A healthy instant query at 1.61 for 1.61 on fresh data, and 1.30 for 1.32 in blocks. Not committed |
| `Quick` proves a birth too | It equalled the model. But merged tables already serve the births in a week of `small`, whose profile had no time in the rule, and it gained nothing there. Not committed |

On `full`, the rule took two fifths of the scans' time. Why was not found. Its weeks may begin before its seeded history does, which puts every series' birth in one step, as in [881](881-read-a-pair-nearly-as-one-sender.md).

## What is left

**Neither aim is met,** but for a week with daily takeovers. Across a takeover two copies must be fetched and verified, which alone is about twice the twin. The rest is decoding them, and `Quick`.
A healthy pair's excess is about half in the selection, which has twice the series, and half in proving that the leader is even. A leader whose scrapes are late is decoded for that, in a head.
