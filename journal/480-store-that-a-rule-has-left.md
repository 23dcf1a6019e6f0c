# Store that a rule has left, and keep its alerts out of reach

## Problem, and how we knew

A rule's marks stay open for two intervals and more after it has left its group. If it came back by then, its gap looked like an outage, and its old alerts like current ones.
RU5 and RU13 were mended by inferring the absence from an ended definition, and by a flag that each use of the alerts had to check. A tester then found four more ways in (RQ3, RQ4, RQ6, RQ8).

## Options

| An absence is known by | Result |
| --- | --- |
| an ended definition | A moved rule's must stay open, for its successor. Misses RQ3 and RQ6 |
| a later mark of the group, without the rule | Built and dropped. It costs a read, and cannot see a return before the group's next evaluation, or a group that left whole |
| marks that end at once | Not built. A restart would forget the retirement (LD2) |
| **a farewell at the time of the last mark** | It is read with the marks, and the next mark outdates it |

## Choice

The farewell. The alerts of such a state become *dormant*: they leave the set that is sent, shown and stored, and only a result can bring one back.

Farewells are written from cluster version 3. Before that, only an ended definition shows an absence.
A node that can read no store at all still repeats its copy of a returned rule's alerts.

No farewell is stored for a group whose last node is down, since nodes may have different files. Otherwise a restart of that node would silence live alerts until their next evaluation.
So if such a group was removed, and returns before it is retired, it makes up for the gap.

## Wrong guesses

With the tester's cases mended, `TestNoAlertIsSentLongAfterItsCauseWhereverItsRuleGoes` still failed in 7 of 60 random stories of moves, removals and restarts. It showed three more ways in:

- A new group adopted the `ALERTS` series that the rule had left in another, and announced them.
- A group that returned with a rule for which it had no open mark evaluated that for its absence.
- A group that was removed before its first evaluation kept its stored beginning, and went back to it minutes later.
