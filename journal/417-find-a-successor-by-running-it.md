# Find a rule's successor by running it

## Problem, and how we knew

When a rule leaves its group, its series must end at once, or a total counts them beside those of its edited self. But if it has moved, a stale marker makes a hole.
Its identity, a name and labels, may be in other groups in either case. A tester broke each guess at which case it is.

## Options

| It has moved if another group | Result |
| --- | --- |
| has the identity | Counts twice beside any namesake (AL4) |
| has the same text, or gained the identity in the last 15 s | Counts twice after a restart (RU2) and beside a new namesake (RU11). Leaves a hole if the rule was copied first (RU4) |
| has written the series | Not built. A successor may not be due for minutes |
| **gives the series, when its rule is run once** | Passes all four |

## Choice

Each series is judged by itself. A rule with the same definition needs no trial. One whose trial fails, or takes over 10 s, is taken to give them all, which only delays their end.

It costs a removed rule one query for each namesake, and its group waits for those. Only the 32 newest namesakes are tried. Beyond them a moved rule may get a marker, as it always does in Prometheus.

## Wrong guesses

We first looked for the same definition in all groups, the rule's own among them. A group that had one rule twice then ended series at the wrong time.
The comparison with Prometheus's rule manager showed that in a sweep of 60 seeds, and not in its first eight.
