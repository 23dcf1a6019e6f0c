# Remember where a tenure's samples are, and other mends from a second attack

This changes details of [095](095-elect-a-sender-for-each-series.md), [097](097-let-rules-wait-for-the-backlog.md) and [098](098-hand-a-group-over-by-its-progress.md). [113](113-trust-an-interval-only-between-senders-that-keep-to-it.md) mends two cases that it left open.

## Problem, and how we knew

Someone who had written none of those attacked them with new cases. Four runs on real processes held: a pair with intervals of 1 to 31 s, a chain of three groups, `for` and
`keep_firing_for`, while nodes were paused, killed and emptied. Cases aimed at each guess in the code did not, and nor did random stories on a fake clock.

| Case | On real processes at `09083eb` | Now |
| --- | --- | --- |
| One sender reaches a target every 10 minutes, and the other delivers an hour at 15 s later | 46 samples stored | 241 |
| A sender is seen twice, 10 minutes apart, and two standbys go on for 10 minutes | 2 | 41 |
| A sender catches up at twice the clock's pace, beside one that is always 100 s late | a true alert resolved for 57 s | it fires on |
| An outage of 12 s follows one of 2 minutes | a true alert resolved for 9 s | it fires on |
| The only query node restarts 38 s after an outage | an alert resolved and fired again, as it had in the outage | it fires on |

Only on a fake clock: a sparse series lost appearances; alerts expired while an outage was evaluated again; a new group was minutes late for as long after an outage as that had lasted; two nodes
that caught up side by side undid each other's notifications; and in a node's first second a group overtook one that it read.

## Options

For the first, the stories of `drawStory` were changed so that one sender keeps only every n-th scrape from some time on. A throwaway test gave them to the rule alone.

| Option | Series that break the promise, of 49,884 |
| --- | --- |
| Join samples into a tenure by the inferred interval, and never split it | 1,352 |
| **Join even steps, count them, and cut between any two** | 179 |
| Look up a sample's stored neighbours | not tried: an entry that is applied again would find its own first try |

Both broke none of 75,129 series in unchanged stories. `BenchmarkApply` for a pair gave 483 and 566 ns before, and 478 and 570 ns after, on a busy machine.

## Choice

A tenure no longer rests on the interval, so that needs no confirming. A wrong interval now costs only the samples that come before a shorter step. In the six of the 179 that we looked at, that was one lone sample.
A run of equal outages looks just like a raised interval. Stale markers count as steps, and three senders' last times are kept.

Rules tell senders apart by their lateness, count their wait from the first of several outages, and forget an outage after 16 minutes. A group tells Alertmanager of an outage's past only if it waited for that backlog or went on
from another node, and not while the last owner still does. While it is far behind and silent, it repeats the alerts that were stored last.

### After a third attack

Another outsider took up what that had left open, and told 200 random stories to alerts that each begin or end once.

| Case | Before | Now | By which rule |
| --- | --- | --- | --- |
| The elected sender fails every other scrape (real processes, 10 series at 10 s) | 5 were stale half the time | none | once a stale marker is stored, the reach is one interval, with no grace |
| It dies just as the target goes (the same run) | all 10 lingered | 5 | a marker is dropped only where a sample would be |
| The quorum goes as alerts end, and the query nodes restart (the same run) | 4 of 40 fired again | none | store first, then notify |
| The periodic stories above | 179 series broke | 9 | only two senders together raise the interval |
| 198,000 series on stores of 256 MiB | 503, which holds up a sender for hours | 400 | a 503 only while others hold the memory |
| Alerts that had ended fired again (fake clock) | 6 stories of 200 | none, in one run | Alertmanager hears of an evaluation unless a later one is stored |
| The fault `rules` at a late window of 2 hours | rules still waited after 30 s | current after about 22 s | see below |

Storing first made the stored alerts a record of what has been told. So a look at them replaces the guess that a group which had waited for a backlog could repeat nothing.
That guess was wrong, since a node that starts may wait longer than one that saw the outages apart. Where several nodes catch up side by side, only the one
that ranks lowest notifies. The others look at what is stored when it has gone.

The fault had two causes. A sender that is always 20 s late delivered its own backlog at once, and for 30 s that spoke for a hidden sender. Now it speaks only for as long as the steady
sender is late. And groups that shared a metric's name, though not its labels, were taken to read each other, which let them gain only 5 s a second.

Not mended, since samples alone cannot show it: a first step that is an outage looks like a long interval. A reach of at most 30 s would keep the promise by construction, but would store
both senders at any interval over a minute. To end the 5 series that linger, a shard would have to keep a dropped marker and store it later. A sender that catches up at just twice the clock's pace
still hides behind one that is always 40 s late or more. And a node that is still waiting can repeat an alert that the old owner has just resolved: 1 run in 25 of one story did.
Keeping it silent would let alerts expire if the old owner did not have them.

## What failed

- Even steps could first differ by 2.5 s. At intervals of 1 and 2 s, unequal outages then passed for even, and two senders' samples came as close as 3 s. With 0.8 s the closest was 4.977 s.
- Once tenures could be cut, a lowered interval let in 59 of the standby's 60 older samples. Where both senders make the same steps, those now count as the interval of that time.

## Wrong guesses

We expected a fresh or seeded cluster to take its first start for an outage. Its rules were current within a second.
