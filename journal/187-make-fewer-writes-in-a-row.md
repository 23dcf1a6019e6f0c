# Make fewer writes in a row while rule groups catch up

## Problem, and how we knew

The faults `rules` and `rules-behind` passed with little margin. An evaluation of their groups made four writes in a row: a result, the results of the rules after it, the alerts' marks, and the group's mark. Two are the least, since one rule reads another.

## Options

`TestCatchingUpWaitsForFewWrites` simulates writes of 100 ms and queries of 20 ms, so its floor is 240 ms.

| | ms for an evaluation |
| --- | --- |
| As before | 444 |
| The marks of four evaluations in one write | 364 |
| A rule waits only for those that it must follow, and not for their batch | 345 |
| **Both** | 263 |
| An alert's mark in one write with its members, or with the group's mark | Not built. A write is not atomic across shards |

Six stores and a query node, with the race detector on four cores and no other traffic, made 6.5, 5.6 and 6.9 evaluations a second of each of four groups before, and 7.2, 7.3 and 10.2 after.

It costs a new owner up to three evaluations that it makes again.

## What failed

Being first to store a group's mark had shown that no other node was ahead. It no longer does, and an alert that had ended fired again in `TestNodesThatCatchUpApartTellOneStory`.
A node now tells of another's evaluation only while the next is not due. Otherwise whoever makes the next tells.

The fault `rules` with the race detector still does not catch up in time on four cores. CI gives it nine.
